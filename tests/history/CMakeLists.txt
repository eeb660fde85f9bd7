file(GLOB sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(history-client ${sources})
target_link_libraries(history-client PRIVATE mpi CLI11::CLI11)
