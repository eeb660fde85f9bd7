#include "snapshot/image/old_senders.hpp"

#include <sys/signalfd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

#include "snapshot/image/old_pids.hpp"
#include "snapshot/image/proc.hpp"
#include "snapshot/image/signals.hpp"

namespace tocsin::image {

SignalDescriptors& signal_descriptors() {
  static constinit SignalDescriptors numbers;
  return numbers;
}

void note_signal_descriptors(const Draft& draft) {
  SignalDescriptors& numbers = signal_descriptors();
  for (const OpenFile& file : draft.open_files) {
    if (static_cast<std::size_t>(file.number) >= numbers.size()) break;
    if (file.kind == OpenFile::Kind::signals ||
        (file.kind == OpenFile::Kind::duplicate && numbers[file.other]))
      numbers.set(file.number);
  }
}

bool is_signalfd(int descriptor) {
  std::array<char, 32> name;
  return read_link(ShortText("/proc/self/fd/{}", descriptor).c_str(), name) ==
         "anon_inode:[signalfd]";
}

void show_old_senders(int descriptor, std::span<std::byte> bytes) {
  if (bytes.size() % sizeof(signalfd_siginfo) != 0 || !is_signalfd(descriptor)) return;
  for (signalfd_siginfo info{}; !bytes.empty(); bytes = bytes.subspan(sizeof info)) {
    std::memcpy(&info, bytes.data(), sizeof info);
    if (!has_real_sender(static_cast<int>(info.ssi_signo), info.ssi_code)) continue;
    info.ssi_pid = known_pid_of(static_cast<pid_t>(info.ssi_pid));
    std::memcpy(bytes.data(), &info, sizeof info);
  }
}

}  // namespace tocsin::image
