file(GLOB sources CONFIGURE_DEPENDS *.cpp checkpoints/*.cpp scenarios/*.cpp)
add_library(tocsin_sim STATIC ${sources})
target_include_directories(tocsin_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(tocsin_sim PUBLIC tocsin_protocol)

file(GLOB tool_sources CONFIGURE_DEPENDS tool/*.cpp)
add_executable(tocsin-sim ${tool_sources})
target_link_libraries(tocsin-sim PRIVATE tocsin_sim)
