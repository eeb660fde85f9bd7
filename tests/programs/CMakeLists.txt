# One MPI program per file, built as build/tests/programs/<name> for the tests in tests/jobs.
file(GLOB sources CONFIGURE_DEPENDS *.c *.cpp)
foreach(source ${sources})
  get_filename_component(name ${source} NAME_WE)
  add_executable(program_${name} ${source})
  target_link_libraries(program_${name} PRIVATE mpi Threads::Threads m)
  set_target_properties(program_${name} PROPERTIES
                        OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  list(APPEND programs program_${name})
endforeach()
add_custom_target(programs)
add_dependencies(programs tocsin ${programs})
