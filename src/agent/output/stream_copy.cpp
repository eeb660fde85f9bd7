#include "agent/output/stream_copy.hpp"

#include <fcntl.h>
#include <sys/stat.h>

#include <map>

#include "base/run_briefly.hpp"
#include "store/disk/private_file_table.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t backlog_max = 64 << 20;
constexpr Duration disk_patience = 1s;

std::map<std::pair<dev_t, ino_t>, std::shared_ptr<StreamCopy>> copies;

std::pair<dev_t, ino_t> identity_of(int descriptor) {
  struct stat status {};
  ::fstat(descriptor, &status);
  return {status.st_dev, status.st_ino};
}

std::string link_of(const Descriptor& file) {
  return "/proc/self/fd/" + std::to_string(file.get());
}

}  // namespace

void StreamCopy::keep(int stream, const Descriptor& file, bool stops_at_gap) {
  StreamCopy& copy = *(copies[identity_of(stream)] = std::make_shared<StreamCopy>());
  copy.handle_.reset(::open(link_of(file).c_str(), O_PATH | O_CLOEXEC));
  copy.stops_at_gap_ = stops_at_gap;
}

std::shared_ptr<StreamCopy> StreamCopy::of(int descriptor) {
  const auto found = descriptor >= 0 ? copies.find(identity_of(descriptor)) : copies.end();
  return found != copies.end() ? found->second : nullptr;
}

void StreamCopy::add(std::string_view text, bool is_durable) {
  {
    const std::scoped_lock lock(mutex_);
    has_overflowed_ |= backlog_.size() > backlog_max;
    if (!has_overflowed_) backlog_ += text;
    if (std::exchange(is_writing_, true)) return;
  }
  run_briefly(disk_patience,
              [self = shared_from_this(), is_durable, caller = std::this_thread::get_id()] {
                if (std::this_thread::get_id() != caller) store::use_private_file_table();
                self->write_backlog(is_durable);
              });
}

void StreamCopy::write_backlog(bool is_durable) {
  const Descriptor file(::open(link_of(handle_).c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  std::unique_lock lock(mutex_);
  std::string text;
  do {
    text = std::exchange(backlog_, {});
    const bool has_overflowed = has_overflowed_;
    lock.unlock();
    for (ssize_t size = 0; !text.empty() && size >= 0; text.erase(0, std::max<ssize_t>(size, 0)))
      size = ::write(file.get(), text.data(), text.size());
    const bool is_short = !text.empty() || has_overflowed;
    struct stat status {};
    // A bit that another process has set is not this one's to clear.
    if (is_short != has_marked_ && ::fstat(file.get(), &status) == 0 &&
        ((status.st_mode & S_ISVTX) != 0) == has_marked_ &&
        ::fchmod(file.get(), status.st_mode ^ S_ISVTX) == 0)
      has_marked_ = is_short;
    if (is_durable) ::fdatasync(file.get());
    lock.lock();
    backlog_.insert(0, text);
  } while (text.empty() && !backlog_.empty());
  is_writing_ = false;
}

}  // namespace tocsin::agent
