file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tocsin_sim STATIC ${sources})
target_include_directories(tocsin_sim PUBLIC ${PROJECT_SOURCE_DIR})
target_link_libraries(tocsin_sim PUBLIC tocsin_protocol)
