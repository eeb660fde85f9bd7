# Open MPI's binary interface, as a layer over libmpi.so.12. Nothing is ever linked against it.
set(generated ${PROJECT_BINARY_DIR}/generated)
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(open_mpi SHARED ${sources} ${PROJECT_SOURCE_DIR}/src/fortran/strings.cpp
            ${PROJECT_SOURCE_DIR}/src/fortran/predefined_callbacks.cpp
            ${PROJECT_SOURCE_DIR}/src/fortran/sentinel_copies.cpp
            ${generated}/open_mpi/objects.cpp ${generated}/open_mpi/c_calls.cpp
            ${generated}/open_mpi/fortran_calls.cpp)
target_include_directories(open_mpi PRIVATE ${PROJECT_SOURCE_DIR}/src ${generated})
target_link_libraries(open_mpi PRIVATE mpi ${CMAKE_DL_LIBS})
target_link_options(open_mpi PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                     LINKER:--no-undefined LINKER:-z,nodelete)
set_target_properties(open_mpi PROPERTIES OUTPUT_NAME mpi SUFFIX .so.40 CXX_VISIBILITY_PRESET default)

# The dynamic linker loads a file once, under however many names.
foreach(companion IN ITEMS cxx mpifh usempi_ignore_tkr)
  file(CREATE_LINK libmpi.so.40 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libmpi_${companion}.so.40 SYMBOLIC)
endforeach()
