// A signalfd names the sender of each signal, which for SIGCHLD is the child. A restored process
// has the reads of such descriptors diverted (diversion.hpp), and is given the old pids.
#pragma once

#include <bitset>
#include <span>

#include "snapshot/image/draft.hpp"

namespace tocsin::image {

// The numbers whose reads and duplications are diverted. Each takes a filter of its own.
using SignalDescriptors = std::bitset<1024>;
[[nodiscard]] SignalDescriptors& signal_descriptors();

// Once a save has listed the open files.
void note_signal_descriptors(const Draft& draft);

[[nodiscard]] bool is_signalfd(int descriptor);

// For what a read has just given. It does nothing unless `descriptor` is still a signalfd.
void show_old_senders(int descriptor, std::span<std::byte> bytes);

}  // namespace tocsin::image
