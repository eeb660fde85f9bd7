tocsin_layer(messaging tocsin_transport)
# Honours the `omp simd` hints of the reduction loops; no OpenMP runtime is involved.
target_compile_options(tocsin_messaging PRIVATE -fopenmp-simd)
