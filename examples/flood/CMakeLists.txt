file(GLOB physics_sources CONFIGURE_DEPENDS physics/*.cpp)
add_library(flood_physics STATIC ${physics_sources})
target_include_directories(flood_physics PUBLIC .)
# A fused multiply-add rounds differently, and the answer must not depend on the processor.
target_compile_options(flood_physics PUBLIC -ffp-contract=off -fno-math-errno)

file(GLOB sources CONFIGURE_DEPENDS *.cpp files/*.cpp)
add_executable(flood ${sources})
target_compile_definitions(flood PRIVATE
                           FLOOD_NETCDF_SONAME="$<TARGET_SONAME_FILE_NAME:netCDF::netcdf>")
target_link_libraries(flood PRIVATE flood_physics mpi CLI11::CLI11 fmt::fmt-header-only
                                    ${PNG_LIBRARY} ${ZLIB_LIBRARY} ${CMAKE_DL_LIBS})
