cmake_minimum_required(VERSION 3.25)
project(Tocsin VERSION 0.1.0 LANGUAGES C CXX)

option(TOCSIN_TESTS "Build the simulator and the tests" ON)
set(TOCSIN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each layer uses only those before it.
add_subdirectory(src/base)
add_subdirectory(src/protocol)
add_subdirectory(src/board)
add_subdirectory(src/store)
add_subdirectory(src/agent)
add_subdirectory(src/transport)
add_subdirectory(src/messaging)
add_subdirectory(src/mpi)
add_subdirectory(src/recovery)
add_subdirectory(src/cli)
add_subdirectory(examples)
add_subdirectory(bench)

if(TOCSIN_TESTS)
  enable_testing()
  add_subdirectory(sim)
  add_subdirectory(tests)
endif()
