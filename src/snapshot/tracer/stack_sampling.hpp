// Takes the registers and the top of the stack of running processes, for `tocsin stacks`.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

#include "base/stack_sample.hpp"

namespace tocsin::snapshot {

// These return a sample for each process, in order. Each process is stopped for a moment, unless it
// is blocked in a system call that a stop would cut short. If it cannot be stopped, as when it
// waits for a file server, /proc still gives its stack pointer and its instruction pointer.
//
// A process that runs may be inside such a call too, and nothing tells that beforehand.

// For processes that nobody traces. A call that the stop has cut short is finished.
[[nodiscard]] std::vector<StackSample> sample_untraced(std::span<const int> pids);
// For the processes' tracer, which has to finish such a call and resume each at its next wait.
[[nodiscard]] std::vector<StackSample> sample_tracees(std::span<const int> pids,
                                                      const std::function<bool(int)>& may_stop);
// For anybody else. It stops no process.
[[nodiscard]] std::vector<StackSample> sample_without_stop(std::span<const int> pids);

// Returns as much as can be read, up to `size` bytes.
[[nodiscard]] Bytes read_process_memory(int pid, std::uint64_t address, std::size_t size);

}  // namespace tocsin::snapshot
