#include "store/disk/disk.hpp"

#include <fmt/format.h>

#include "store/client.hpp"

namespace tocsin::store {
namespace {

constexpr int health_checks_per_timeout = 10;

}  // namespace

Disk::Disk(const ServerContext& context, const DiskTimeouts& timeouts, FolderUser user,
           std::size_t node_count)
    : context_(context), timeouts_(timeouts), user_(std::move(user)), node_count_(node_count) {}

void Disk::use_folder(const std::string& folder, bool is_local) {
  if (folder.empty()) return;
  if ((is_local && !std::exchange(is_named_locally_, true)) || folder_.empty())
    folder_ = resolve_folder(folder);
  locks_.try_emplace(folder_, folder_, user_, context_.self, node_count_);
  if (!health_timer_.running()) health_timer_.start(timeouts_.slow / health_checks_per_timeout);
  context_.commit.merge({.folder = folder});
}

void Disk::on_admission() {
  ++node_count_;
  for (auto& [path, lock] : locks_) lock.on_admission();
}

void Disk::on_eviction(NodeId node) {
  --node_count_;
  for (auto& [path, lock] : locks_) lock.on_eviction(node);
}

Disk::TaskId Disk::run(std::string_view purpose, Task task, Completion done, Lane lane) {
  if (!health_timer_.running()) health_timer_.start(timeouts_.slow / health_checks_per_timeout);
  const FolderLock::Opener opener = has_folder() ? locks_.at(folder_).opener() : nullptr;
  // `this` is used only in the callback that is posted.
  auto guarded = [this, self = context_.self, path = folder_, opener,
                  left = bytes_left_[static_cast<std::size_t>(lane)], task = std::move(task),
                  done = std::move(done)](const DiskThread::Context& thread) {
    const auto on_progress = [&](std::uint64_t bytes) {
      *left -= static_cast<std::int64_t>(bytes);
      thread.note_progress();
    };
    const auto open = [&](FolderUse use) {
      if (!opener) throw Error("it has no checkpoint folder");
      return opener(use, [&] {
        if (thread.stop_requested()) throw Error("the job is over");
        thread.note_progress();
      });
    };
    Access access{Folder(path, thread.files(), on_progress, open), thread, *left};
    std::string failure;
    try {
      task(access);
    } catch (const Error& error) {
      failure = fmt::format("node {}: {}", index_of(self), error.what());
    }
    *left = 0;
    thread.post([this, done, failure] {
      slow_.reset();
      outage_.clear();
      if (done) done(failure);
      context_.note_change();
    });
  };
  return thread_of(lane).submit(fmt::format("the disk, to {} {}", purpose, folder_),
                                std::move(guarded));
}

std::uint64_t Disk::bytes_left() const {
  return std::max(bytes_left_[0]->load(), 0L) + std::max(bytes_left_[1]->load(), 0L);
}

DiskThread& Disk::thread_of(Lane lane) {
  if (lane == Lane::flushes) return thread_;
  return shards_thread_ ? *shards_thread_ : shards_thread_.emplace(context_.loop, "shards-on-disk");
}

// A stall that holds up both the lock and a task is one wait, named after the first to meet it.
void Disk::register_wait(std::optional<DiskThread::Running> oldest) {
  const std::optional<Instant> locking =
      has_folder() ? locks_.at(folder_).busy_since() : std::nullopt;
  if (locking && (!oldest || *locking < oldest->began))
    oldest = {.purpose = "the disk, to hold its lock in " + folder_, .began = *locking};
  if (!oldest) return wait_.reset();
  if (std::exchange(awaited_since_, oldest->began) != oldest->began)
    wait_ = context_.agent.waits().add(WaitKind::disk, oldest->purpose, oldest->began);
}

void Disk::check_health() {
  auto running = thread_.running();
  auto other = shards_thread_ ? shards_thread_->running() : std::nullopt;
  if (other && (!running || other->began < running->began)) running = std::move(other);
  if (std::exchange(slow_, std::nullopt)) context_.note_change();
  outage_.clear();
  health_timer_.start(timeouts_.slow / health_checks_per_timeout);
  register_wait(running);
  if (!running) return;

  const Instant now = Clock::now();
  if (now - running->began < timeouts_.slow) return;
  const Duration stalled_for = now - running->progressed;
  slow_ = {context_.self, stalled_for >= timeouts_.slow};
  if (stalled_for >= timeouts_.slow + timeouts_.outage) {
    outage_ = fmt::format("node {}: the disk has not answered for {} s, in {}",
                          index_of(context_.self), stalled_for / 1s, folder_);
  }
  context_.note_change();
}

}  // namespace tocsin::store
