add_executable(death_signal death_signal.cpp)
target_link_libraries(death_signal PRIVATE tocsin_agent)
foreach(name first_contact unblock)
  add_executable(${name} ${name}.cpp)
  target_link_libraries(${name} PRIVATE mpi)
endforeach()
set_target_properties(death_signal first_contact unblock PROPERTIES
                      RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
