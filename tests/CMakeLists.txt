include(GoogleTest)

tocsin_unit_tests(base tocsin_base)
tocsin_unit_tests(protocol tocsin_sim)
tocsin_unit_tests(board tocsin_board)
tocsin_unit_tests(transport tocsin_transport)
tocsin_unit_tests(messaging tocsin_messaging)
tocsin_unit_tests(store tocsin_store)
tocsin_unit_tests(agent tocsin_agent)
tocsin_unit_tests(recovery tocsin_recovery)
tocsin_unit_tests(launch tocsin_launch)
tocsin_unit_tests(tools tocsin_tools)
tocsin_unit_tests(flood flood_physics)

add_subdirectory(programs)
add_subdirectory(old_kernel)

add_subdirectory(history)

file(GLOB models CONFIGURE_DEPENDS ${PROJECT_SOURCE_DIR}/models/*.pml)
foreach(model ${models})
  cmake_path(GET model STEM name)
  add_test(NAME Model.${name} COMMAND ${PROJECT_SOURCE_DIR}/models/check ${model})
endforeach()
