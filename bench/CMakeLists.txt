# `ninja bench` builds every program here into build/bench.
add_custom_target(bench)

function(tocsin_benchmark name library)
  add_executable(bench_${name} ${ARGN})
  target_link_libraries(bench_${name} PRIVATE ${library})
  set_target_properties(bench_${name} PROPERTIES
                        OUTPUT_NAME ${name} RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bench)
  add_dependencies(bench bench_${name})
endfunction()

file(GLOB fault_sources CONFIGURE_DEPENDS faults/*.cpp)
tocsin_benchmark(faults mpi ${fault_sources})

file(GLOB fault_free_sources CONFIGURE_DEPENDS *.c)
foreach(source IN LISTS fault_free_sources)
  cmake_path(GET source STEM name)
  tocsin_benchmark(${name} mpi ${source})
endforeach()

tocsin_benchmark(death_signal tocsin_agent agent/death_signal.cpp)
tocsin_benchmark(first_contact mpi agent/first_contact.cpp)
tocsin_benchmark(images tocsin_image images.cpp)
tocsin_benchmark(checkpoints mpi checkpoints.cpp)
