include(GoogleTest)

tocsin_unit_tests(base tocsin_base)
tocsin_unit_tests(protocol tocsin_sim)
tocsin_unit_tests(board tocsin_board)

if(TARGET mpi AND TARGET tocsin)
  add_subdirectory(programs)
endif()
tocsin_unit_tests(store tocsin_store)
