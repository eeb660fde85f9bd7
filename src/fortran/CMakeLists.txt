# A separate library on top of the C interface, which calls no Fortran runtime, so that it suits a
# program of any compiler.
set(generated ${PROJECT_BINARY_DIR}/generated/fortran)
file(GLOB sources CONFIGURE_DEPENDS *.cpp *.f90)
add_library(mpifort SHARED ${sources} ${generated}/entry_points.cpp
                           ${generated}/mpich_f08.cpp ${generated}/mpi_handles.f90)
target_include_directories(mpifort PRIVATE ${PROJECT_SOURCE_DIR}/src ${generated})
target_link_libraries(mpifort PUBLIC mpi PRIVATE tocsin_base ${CMAKE_DL_LIBS})
target_link_options(mpifort PRIVATE LINKER:--version-script=${CMAKE_CURRENT_SOURCE_DIR}/exports.map
                                    LINKER:--no-undefined)
set_target_properties(mpifort PROPERTIES
                      SOVERSION 12 CXX_VISIBILITY_PRESET default LINKER_LANGUAGE CXX
                      Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/include)
file(CREATE_LINK libmpifort.so.12 ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/libmpichfort.so.12 SYMBOLIC)

include(other_compilers.cmake)
