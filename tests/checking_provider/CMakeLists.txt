# build/tests/checking_provider/libfabric.so.1. See provider.hpp.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(checking_provider SHARED ${sources})
target_link_options(checking_provider PRIVATE
                    -Wl,--version-script=${CMAKE_CURRENT_SOURCE_DIR}/symbols.map)
set_target_properties(checking_provider PROPERTIES OUTPUT_NAME fabric SOVERSION 1
                      LIBRARY_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR}
                      CXX_VISIBILITY_PRESET default)
add_dependencies(programs checking_provider tocsin-fabric-check)
target_include_directories(checking_provider PRIVATE ${PROJECT_SOURCE_DIR}/src)
