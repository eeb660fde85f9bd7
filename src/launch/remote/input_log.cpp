#include "launch/remote/input_log.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>

namespace tocsin::launch {

void InputLog::append(const StdinData& data) {
  if (end_) return;
  if (data.text.empty()) {
    end_ = data;
    return;
  }
  if (!file_) {
    file_.reset(std::tmpfile());
    if (file_) ::fcntl(::fileno(file_.get()), F_SETFD, FD_CLOEXEC);
  }
  if (file_ &&
      ::write(::fileno(file_.get()), data.text.data(), data.text.size()) == std::ssize(data.text)) {
    size_ += data.text.size();
  } else {
    file_.reset();  // The job may need the room.
    size_ = 0;
    end_ = StdinData{.is_cut = true};
  }
}

std::optional<StdinData> InputLog::read(std::uint64_t offset) const {
  constexpr std::uint64_t piece_size_max = 1 << 16;
  if (offset >= size_) return end_;
  std::string text(std::min(size_ - offset, piece_size_max), '\0');
  const ssize_t count =
      ::pread(::fileno(file_.get()), text.data(), text.size(), static_cast<off_t>(offset));
  return count == std::ssize(text) ? StdinData{text} : StdinData{.is_cut = true};
}

}  // namespace tocsin::launch
