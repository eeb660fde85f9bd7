cmake_minimum_required(VERSION 3.25)
project(Tocsin VERSION 0.4.0 LANGUAGES C CXX Fortran)

option(TOCSIN_EXAMPLES "Build the examples and the flood model" ON)
# The tests are off because users need not build them or install their packages. Turn them on to
# change the code, as scripts/test does. The build time that this costs was not measured. See
# journal/bugs-found.md for what they have found.
option(TOCSIN_TESTS "Build the simulator and the tests, which need the examples" OFF)
# Sanitizers find memory errors and races that tests alone pass over. They are off because they slow
# a job, by a factor that was not measured, and --protect cannot save a sanitized rank. Turn them on
# in a build of their own, to test a change. See journal/security.md.
set(TOCSIN_SANITIZE "" CACHE STRING "Sanitizers to build with, such as address,undefined")

include(cmake/toolchain.cmake)
include(cmake/dependencies.cmake)
include(cmake/targets.cmake)

# Each layer uses only those before it.
add_subdirectory(src/base)
add_subdirectory(src/audit)
add_subdirectory(src/preload)
add_subdirectory(src/protocol)
add_subdirectory(src/board)
add_subdirectory(src/snapshot/image)
add_subdirectory(src/snapshot/family)
add_subdirectory(src/snapshot/files)
add_subdirectory(src/snapshot/tracer)
add_subdirectory(src/store)
add_subdirectory(src/agent)
add_subdirectory(src/transport)
add_subdirectory(src/messaging)
add_subdirectory(src/mpi)
add_subdirectory(src/recovery)
add_subdirectory(src/fortran)
add_subdirectory(src/front_end)
add_subdirectory(src/open_mpi)
add_subdirectory(src/standard_abi)
add_subdirectory(src/fabric_check)
add_subdirectory(src/launch)
add_subdirectory(src/tools)
if(TOCSIN_EXAMPLES)
  add_subdirectory(examples)
endif()
add_subdirectory(bench)
include(cmake/install.cmake)
add_subdirectory(packaging)

if(TOCSIN_TESTS)
  enable_testing()
  add_subdirectory(sim)
  add_subdirectory(tests)
endif()
if(TOCSIN_SANITIZE MATCHES fuzzer)
  add_subdirectory(tests/fuzz)
endif()
