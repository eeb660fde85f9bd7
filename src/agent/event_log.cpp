#include "agent/event_log.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <chrono>
#include <nlohmann/json.hpp>

#include "base/error.hpp"
#include "base/time.hpp"

namespace tocsin::agent {
namespace {

constexpr std::size_t queue_length_max = 1 << 16;
// Events come in bursts, when the cores are needed for recovery. Writing waits for that to pass.
constexpr Duration write_delay = 20ms;

}  // namespace

void describe(ProcessId process, std::optional<std::uint32_t> rank, Event& event) {
  if (rank) event.details.push_back({"rank", *rank});
  event.details.push_back({"process", fmt::format("{}.{}.{}", index_of(process.node),
                                                  process.attempt, process.serial)});
}

EventLog::EventLog(const std::string& path, NodeId node) : node_(node) {
  if (path.empty()) return;
  file_.reset(checked(::open(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644),
                      "open the event log " + path));
  writer_ = std::thread([this] { write_until_closed(); });
}

EventLog::~EventLog() {
  if (!writer_.joinable()) return;
  {
    const std::lock_guard lock(mutex_);
    closing_ = true;
  }
  changed_.notify_one();
  writer_.join();
}

void EventLog::record(Event event, std::int64_t time_ns) {
  if (!file_) return;
  const std::lock_guard lock(mutex_);
  if (queue_.size() >= queue_length_max) {
    ++dropped_;
    return;
  }
  queue_.push_back({time_ns, std::move(event)});
  if (queue_.size() == 1) changed_.notify_one();
}

void EventLog::write_until_closed() {
  for (bool last = false; !last;) {
    std::vector<Entry> entries;
    {
      std::unique_lock lock(mutex_);
      changed_.wait(lock, [this] { return closing_ || !queue_.empty(); });
      last = changed_.wait_for(lock, write_delay, [this] { return closing_; });
      entries.swap(queue_);
      if (const std::int64_t count = std::exchange(dropped_, 0); count > 0) {
        entries.push_back(
            {wall_clock_ns(), {"dropped", "the log's disk fell behind", {{"count", count}}}});
      }
    }
    write(entries);
  }
}

void EventLog::write(const std::vector<Entry>& entries) const {
  using Json = nlohmann::ordered_json;
  std::string lines;
  for (const auto& [time_ns, event] : entries) {
    Json line = {{"time_ns", time_ns},
                 {"node", index_of(node_)},
                 {"event", event.kind},
                 {"cause", event.cause}};
    for (const auto& detail : event.details) {
      std::visit([&](const auto& value) { line[detail.name] = value; }, detail.value);
    }
    lines += line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n';
  }
  // A full disk costs the log, not the job.
  for (std::string_view rest = lines; !rest.empty();) {
    const ssize_t written = ::write(file_.get(), rest.data(), rest.size());
    if (written <= 0) return;
    rest.remove_prefix(written);
  }
}

}  // namespace tocsin::agent
