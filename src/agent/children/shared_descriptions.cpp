#include "agent/children/shared_descriptions.hpp"

#include <fcntl.h>
#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <thread>

#include "base/error.hpp"
#include "base/time.hpp"
#include "board/channel.hpp"

namespace tocsin::agent {
namespace {

constexpr std::string_view action = "share an inherited file among the nodes";
constexpr Duration resend_interval = 10ms;
constexpr Duration resend_time_max = 5min;

// The lock belongs to the process, so it goes when that is killed.
class Turn {
 public:
  explicit Turn(int file) : file_(file) { checked(set(F_WRLCK), action); }
  Turn(const Turn&) = delete;
  ~Turn() { std::ignore = set(F_UNLCK); }

 private:
  [[nodiscard]] long set(short type) const {
    const struct flock lock {
      .l_type = type
    };
    return TEMP_FAILURE_RETRY(::fcntl(file_, F_SETLKW, &lock));
  }

  int file_;
};

board::Channel channel_on(const Descriptor& socket) {
  return board::Channel(Descriptor(checked(::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0), action)));
}

}  // namespace

SharedDescriptions::SharedDescriptions()
    : lock_file_(checked(::memfd_create("tocsin-descriptions", MFD_CLOEXEC), action)) {
  std::tie(entrance_, exit_) = board::Channel::make_pair();
}

Descriptor SharedDescriptions::find_or_add(const Name& name,
                                           const std::function<Descriptor()>& make) const {
  const Turn turn(lock_file_.get());
  std::vector<Entry> entries = take_all();
  const bool is_late = std::ranges::any_of(
      entries, [&](const Entry& entry) { return entry.name.generation > name.generation; });
  if (!is_late && std::ranges::count(entries, name, &Entry::name) == 0)
    entries.push_back({name, make()});
  put_back(entries);
  return is_late ? Descriptor() : std::move(std::ranges::find(entries, name, &Entry::name)->file);
}

void SharedDescriptions::forget_before(Generation generation) const {
  const Turn turn(lock_file_.get());
  std::vector<Entry> entries = take_all();
  std::erase_if(entries, [&](const Entry& entry) { return entry.name.generation < generation; });
  put_back(entries);
}

std::vector<SharedDescriptions::Entry> SharedDescriptions::take_all() const {
  std::vector<Entry> entries;
  board::Channel channel = channel_on(exit_);
  while (auto received = channel.receive()) {
    entries.push_back(
        {wire::decode<Name>(received->message).value(), std::move(received->descriptors.at(0))});
  }
  return entries;
}

// This user may have too many descriptors in flight for a while.
void SharedDescriptions::put_back(const std::vector<Entry>& entries) const {
  board::Channel channel = channel_on(entrance_);
  for (const Entry& entry : entries)
    channel.send(wire::encode(entry.name), std::array{entry.file.get()});
  for (const Instant deadline = Clock::now() + resend_time_max; channel.has_backlog();
       channel.flush()) {
    if (Clock::now() > deadline) throw Error("cannot pass on so many inherited files");
    std::this_thread::sleep_for(resend_interval);
  }
}

}  // namespace tocsin::agent
