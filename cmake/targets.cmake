# Makes every source below the current folder into the library tocsin_<name>.
function(tocsin_layer name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  add_library(tocsin_${name} STATIC ${sources})
  target_link_libraries(tocsin_${name} PUBLIC ${ARGN})
endfunction()

# Makes the *_test.cpp files of tests/<folder> into one GoogleTest program.
function(tocsin_unit_tests folder)
  cmake_path(GET folder FILENAME name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS ${folder}/*_test.cpp)
  add_executable(${name}_tests ${sources})
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock_main)
  set_target_properties(${name}_tests PROPERTIES
                        RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/tests)
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 120)
endfunction()
