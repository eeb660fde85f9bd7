include(GoogleTest)

tocsin_unit_tests(base tocsin_base)
tocsin_unit_tests(protocol tocsin_sim)
tocsin_unit_tests(board tocsin_board)
tocsin_unit_tests(messaging tocsin_messaging)
tocsin_unit_tests(store tocsin_store)
tocsin_unit_tests(agent tocsin_agent)
tocsin_unit_tests(recovery tocsin_recovery)
tocsin_unit_tests(cli tocsin_cli)

if(EXISTS ${PROJECT_SOURCE_DIR}/src/mpi/api/collectives.api)
  add_subdirectory(programs)
endif()
