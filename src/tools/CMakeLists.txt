file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
list(FILTER sources EXCLUDE REGEX /main.cpp$)
add_library(tocsin_tools STATIC ${sources})
target_link_libraries(tocsin_tools PUBLIC tocsin_launch)
include(report/page.cmake)

add_executable(tocsin main.cpp)
target_link_libraries(tocsin PRIVATE tocsin_tools)
add_dependencies(tocsin tocsin-audit tocsin-family tocsin-preload)
configure_file(${ISAL_LIBRARY} ${CMAKE_LIBRARY_OUTPUT_DIRECTORY}/tocsin/libisal.so.2 COPYONLY)
set_target_properties(tocsin PROPERTIES BUILD_RPATH "$ORIGIN/../lib/tocsin")
file(MAKE_DIRECTORY ${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
foreach(name mpiexec mpirun)
  file(CREATE_LINK tocsin ${CMAKE_RUNTIME_OUTPUT_DIRECTORY}/${name} SYMBOLIC)
endforeach()

# UBSan's vptr check opens a pipe to probe memory, so it reports a false error for every exception
# in an agent that is out of descriptors. The MPI library and the fuzzers keep the check.
if(TOCSIN_SANITIZE STREQUAL "address,undefined")
  foreach(target tocsin_base tocsin_protocol tocsin_board tocsin_store tocsin_agent tocsin_launch
                 tocsin_tools tocsin)
    target_compile_options(${target} PRIVATE -fno-sanitize=vptr)
  endforeach()
endif()
