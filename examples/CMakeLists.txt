file(GLOB short_examples CONFIGURE_DEPENDS *.c *.f90)
foreach(source IN LISTS short_examples)
  cmake_path(GET source STEM name)
  add_executable(example_${name} ${source})
  target_link_libraries(example_${name} PRIVATE mpi m $<$<LINK_LANGUAGE:Fortran>:mpifort>)
  set_target_properties(example_${name} PROPERTIES
                        OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/examples)
endforeach()

add_subdirectory(flood)
