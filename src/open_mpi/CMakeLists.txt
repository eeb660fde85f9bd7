# Open MPI's binary interface, as a layer over libmpi.so.12. Nothing is ever linked against it.
set(generated ${PROJECT_BINARY_DIR}/generated/open_mpi)
set(fortran ${PROJECT_SOURCE_DIR}/src/fortran)
tocsin_front_end(open_mpi ${generated}/objects.cpp ${generated}/fortran_calls.cpp ${fortran}/strings.cpp
                 ${fortran}/predefined_callbacks.cpp ${fortran}/sentinel_copies.cpp)
set_target_properties(open_mpi PROPERTIES OUTPUT_NAME mpi SUFFIX .so.40)

# The dynamic linker loads a file once, under however many names.
foreach(companion IN ITEMS cxx mpifh usempi_ignore_tkr usempif08)
  file(CREATE_LINK libmpi.so.40 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libmpi_${companion}.so.40 SYMBOLIC)
endforeach()
