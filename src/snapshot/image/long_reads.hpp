// A signal can cut short only a read of more than a page from /dev/urandom, /dev/zero or
// getrandom(2). The tracer has to see those reads return (tracer/endless_reads.hpp).
#pragma once

#include <linux/filter.h>

#include <array>
#include <cstdint>
#include <string_view>

namespace tocsin::image {

[[nodiscard]] bool is_name_of_endless_device(std::string_view path);

// The most bytes that this kernel always gives whole.
[[nodiscard]] std::uint32_t whole_read_size_max();

// A seccomp filter that stops the longer reads through one descriptor, and the calls that copy it.
using LongReadFilter = std::array<sock_filter, 21>;
[[nodiscard]] LongReadFilter long_read_filter(int descriptor);
// Gives it to the calling thread, which must have a tracer. It allocates nothing.
void stop_long_reads(int descriptor);

}  // namespace tocsin::image
