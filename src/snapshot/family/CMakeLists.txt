file(GLOB sources CONFIGURE_DEPENDS *.cpp restoring/*.cpp)
add_library(tocsin_family STATIC ${sources})
target_link_libraries(tocsin_family PUBLIC tocsin_board tocsin_image)

# It is loaded into other people's programs, which may bring an older C++ library of their own,
# or go on to load a newer libgcc_s than the system's. None of their exceptions passes through it.
add_library(tocsin-family MODULE library/library.cpp)
target_link_libraries(tocsin-family PRIVATE tocsin_family)
target_link_options(tocsin-family PRIVATE LINKER:--exclude-libs,ALL LINKER:--as-needed LINKER:-z,now)
include(CheckLinkerFlag)
check_linker_flag(CXX -static-libstdc++ has_static_libstdcxx)
if(has_static_libstdcxx AND NOT TOCSIN_SANITIZE)
  target_link_options(tocsin-family PRIVATE -static-libstdc++ -static-libgcc)
endif()
