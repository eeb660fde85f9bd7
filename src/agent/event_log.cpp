#include "agent/event_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <nlohmann/json.hpp>

#include <condition_variable>
#include <mutex>
#include <vector>

#include "base/descriptor.hpp"
#include "base/time.hpp"
#include "base/trusted_links.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t queue_length_max = 1 << 16;
// Events come in bursts during recovery, when the cores are busy. Writing is delayed past the
// burst.
constexpr Duration write_delay = 20ms;
constexpr Duration default_close_limit = 1s;

struct Entry {
  std::int64_t time_ns = 0;
  LogEvent event;
};

void write_entries(const Descriptor& file, const std::vector<Entry>& entries, NodeId node) {
  using Json = nlohmann::ordered_json;
  std::string lines;
  for (const auto& [time_ns, event] : entries) {
    Json line = {{"time_ns", time_ns},
                 {"node", index_of(node)},
                 {"event", event.kind},
                 {"cause", event.cause}};
    for (const auto& detail : event.details) {
      std::visit([&](const auto& value) { line[detail.name] = value; }, detail.value);
    }
    lines += line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  }
  // If the disk is full, events are dropped and the job continues.
  for (std::string_view rest = lines; !rest.empty();) {
    const ssize_t written = ::write(file.get(), rest.data(), rest.size());
    if (written <= 0) return;
    rest.remove_prefix(written);
  }
}

}  // namespace

void describe(ProcessId process, std::optional<std::uint32_t> rank, LogEvent& event) {
  if (rank) event.details.push_back({"rank", *rank});
  event.details.push_back({"process", fmt::format("{}.{}.{}", index_of(process.node),
                                                  process.attempt, process.serial)});
}

struct EventLog::Queue {
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<Entry> entries;
  std::int64_t dropped = 0;
  std::optional<Instant> busy_since = Clock::now();
  bool closing = false;
  bool closed = false;
};

EventLog::EventLog(const std::string& path, NodeId node) {
  if (path.empty()) return;
  queue_ = std::make_shared<Queue>();
  thread_ = std::thread(write_until_closed, queue_, path, node);
}

EventLog::~EventLog() { static_cast<void>(close(default_close_limit)); }

void EventLog::record(LogEvent event, std::int64_t time_ns) {
  if (!queue_) return;
  const std::lock_guard lock(queue_->mutex);
  if (queue_->entries.size() >= queue_length_max) {
    ++queue_->dropped;
    return;
  }
  queue_->entries.push_back({time_ns, std::move(event)});
  if (queue_->entries.size() == 1) queue_->changed.notify_all();
}

std::optional<Instant> EventLog::busy_since() const {
  if (!queue_) return std::nullopt;
  const std::lock_guard lock(queue_->mutex);
  return queue_->busy_since;
}

bool EventLog::close(Duration limit) {
  if (!thread_.joinable()) return true;
  std::unique_lock lock(queue_->mutex);
  queue_->closing = true;
  queue_->changed.notify_all();
  const bool is_written = queue_->changed.wait_for(lock, limit, [this] { return queue_->closed; });
  lock.unlock();
  is_written ? thread_.join() : thread_.detach();
  return is_written;
}

void EventLog::write_until_closed(const std::shared_ptr<Queue>& queue, const std::string& path,
                                  NodeId node) {
  // Errors are ignored: mpiexec has already opened the file, and reported any problem.
  Descriptor file =
      open_file_by_trusted_links(path, O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644);
  std::unique_lock lock(queue->mutex);
  for (bool last = false; !last;) {
    queue->busy_since.reset();
    queue->changed.wait(lock, [&] { return queue->closing || !queue->entries.empty(); });
    last = queue->changed.wait_for(lock, write_delay, [&] { return queue->closing; });
    queue->busy_since = Clock::now();
    std::vector<Entry> entries = std::exchange(queue->entries, {});
    if (const std::int64_t count = std::exchange(queue->dropped, 0); count > 0) {
      entries.push_back(
          {wall_clock_ns(), {"dropped", "the log's disk fell behind", {{"count", count}}}});
    }
    lock.unlock();
    write_entries(file, std::exchange(entries, {}), node);
    if (last) file.reset();
    lock.lock();
  }
  queue->closed = true;
  queue->changed.notify_all();
}

}  // namespace tocsin::agent
