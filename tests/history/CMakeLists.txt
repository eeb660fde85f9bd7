file(GLOB sources CONFIGURE_DEPENDS client/*.cpp)
add_executable(history-client ${sources})
target_link_libraries(history-client PRIVATE mpi CLI11::CLI11)

file(GLOB sources CONFIGURE_DEPENDS protected/client/*.cpp)
add_executable(ordinary-client ${sources})
target_include_directories(ordinary-client PRIVATE .)
target_link_libraries(ordinary-client PRIVATE mpi CLI11::CLI11 Threads::Threads)

add_executable(ledger-client operated/client.cpp)
target_link_libraries(ledger-client PRIVATE mpi)
