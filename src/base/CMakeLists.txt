tocsin_layer(base Boost::headers fmt::fmt-header-only Threads::Threads)
target_include_directories(tocsin_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
set_property(SOURCE xxh3/avx2.cpp PROPERTY COMPILE_OPTIONS -mavx2)
# GCC 12 warns falsely inside its own header of AVX-512 intrinsics.
set_property(SOURCE xxh3/avx512.cpp PROPERTY COMPILE_OPTIONS -mavx512f -Wno-uninitialized)
