tocsin_layer(base Boost::headers fmt::fmt-header-only Threads::Threads)
target_include_directories(tocsin_base PUBLIC ${PROJECT_SOURCE_DIR}/src)
