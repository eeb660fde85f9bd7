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
constexpr std::size_t bundle_size = 24;  // So many fit in a socket, even with the longest names.
constexpr std::size_t bundle_count_max = 256;
constexpr const char* too_many = "cannot pass on so many inherited files";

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

// This user may have too many descriptors in flight for a while.
void send_patiently(board::Channel& channel, const SharedDescriptions::Name& name,
                    const Descriptor& file) {
  channel.send(wire::encode(name), std::array{file.get()});
  for (const Instant deadline = Clock::now() + resend_time_max; channel.has_backlog();
       channel.flush()) {
    if (Clock::now() > deadline) throw Error(too_many);
    std::this_thread::sleep_for(resend_interval);
  }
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
  board::Channel bundles = channel_on(exit_);
  while (auto next = bundles.receive()) {
    board::Channel bundle(std::move(next->descriptors.at(0)));
    while (auto received = bundle.receive()) {
      entries.push_back(
          {wire::decode<Name>(received->message).value(), std::move(received->descriptors.at(0))});
    }
  }
  return entries;
}

// A socket's buffer holds only about 270 short messages. So each message is another socket, in
// which a bundle of entries waits.
void SharedDescriptions::put_back(const std::vector<Entry>& entries) const {
  if (entries.size() > bundle_size * bundle_count_max) throw Error(too_many);
  board::Channel bundles = channel_on(entrance_);
  for (std::size_t first = 0; first < entries.size(); first += bundle_size) {
    auto [entrance, exit] = board::Channel::make_pair();
    board::Channel bundle(std::move(entrance));
    for (const Entry& entry :
         std::span(entries).subspan(first, std::min(bundle_size, entries.size() - first)))
      send_patiently(bundle, entry.name, entry.file);
    send_patiently(bundles, {}, exit);
  }
}

}  // namespace tocsin::agent
