# The runtime takes its libraries as headers or archives, so a compute node needs nothing installed.
find_package(Threads REQUIRED)
find_package(Boost REQUIRED)
find_package(fmt REQUIRED)
find_package(nlohmann_json REQUIRED)
find_library(SODIUM_LIBRARY NAMES libsodium.a sodium REQUIRED)
find_path(HWLOC_HEADERS hwloc.h REQUIRED)  # The library is loaded on demand, where there is one.
find_path(FABRIC_INCLUDE_DIR rdma/fabric.h REQUIRED)  # Likewise.

if(TOCSIN_TESTS)
  find_package(GTest REQUIRED)
endif()
