// Open files in /proc that belong to one of the process's threads, or to a relative. An image has a
// placeholder for each, and the restored process opens them once its threads are there.
#pragma once

#include <span>
#include <string_view>

#include "snapshot/image/format.hpp"
#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/thread_state.hpp"

namespace tocsin::image {

// A save calls the first once, and the second for each open file. True if it is such a file.
void forget_thread_files();
[[nodiscard]] bool note_thread_file(const OpenFile& file, std::string_view path);

void reopen_thread_files(const Thread* threads, std::span<const NewPid> relatives);

}  // namespace tocsin::image
