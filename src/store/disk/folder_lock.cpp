#include "store/disk/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <pthread.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <random>
#include <thread>

#include "base/error.hpp"
#include "store/disk/lock_files.hpp"
#include "store/memory/hidden_file.hpp"

namespace tocsin::store {
namespace {

// How long a reader waits for the lock to be made, and the node's exit for it to be removed. A
// frozen disk can still be read.
constexpr Duration write_patience = 3s;
constexpr Duration wait_notice_interval = 250ms;
constexpr Duration pool_interval = 250ms;

}  // namespace

class FolderLock::Shared {
 public:
  Shared(const std::string& path, FolderUser user, NodeId self, std::size_t node_count)
      : path_(path),
        route_(user.checked_folder.empty() ? path : user.checked_folder),
        user_(std::move(user)),
        name_(lock_name(user_.job, self)),
        node_count_(node_count) {}

  // Takes the lock and holds flock. The renewals are another thread's, since one that is stuck in
  // the disk could not let go.
  void keep() {
    use_private_file_table();
    Descriptor file;
    do {
      try {
        file = take();
      } catch (const Error& error) {
        enter(Stage::failed, error.what());
      }
    } while (await_retry());
  }

  // This thread shares the process's descriptors, so it can also reach the agent with a refusal.
  void renew() {
    bool has_refused = false;
    std::size_t written_count = node_count_;
    const auto must_refuse = [&] { return stage_ == Stage::refused && !has_refused; };
    for (bool is_last = false; !is_last;) {
      std::unique_lock lock(mutex_);
      changed_.wait_for(lock, stage_ == Stage::looking ? pool_interval : lock_renewal_interval,
                        [&] { return is_released_ || !obsolete_.empty() || must_refuse(); });
      is_last = is_released_;
      if (must_refuse() && !is_last) {
        has_refused = true;
        user_.on_refusal(fmt::format(
            "the checkpoint folder {} {}\n  Give each job a folder of its own.", path_, refusal_));
      }
      if (stage_ == Stage::looking && others_held_ && !is_last)
        others_held_ = user_.pool_held_locks(*others_held_);
      std::vector<std::string> obsolete = std::exchange(obsolete_, {});
      const bool is_held = stage_ == Stage::held;
      const std::size_t live_count = node_count_ - evicted_.size();
      renewing_since_ = Clock::now();
      lock.unlock();
      if (is_last && is_held && !is_renamed()) obsolete.push_back(name_);
      const Descriptor folder = open_route();
      for (const std::string& name : obsolete) ::unlinkat(folder.get(), name.c_str(), 0);
      if (is_held && std::exchange(written_count, live_count) != live_count)
        update_lock(folder.get(), name_, live_count);
      if (is_held) ::utimensat(folder.get(), name_.c_str(), nullptr, AT_SYMLINK_NOFOLLOW);
      user_.on_renewal(is_last);
      lock.lock();
      renewing_since_.reset();
    }
  }

  std::optional<Instant> busy_since() {
    const std::lock_guard lock(mutex_);
    // The first moments are a reader's wait.
    return stage_ == Stage::making ? entered_ + write_patience : renewing_since_;
  }

  void on_thread_done() {
    const std::lock_guard lock(mutex_);
    ++threads_done_;
    changed_.notify_all();
  }

  // Returns whether the threads have ended.
  bool release(std::size_t thread_count) {
    std::unique_lock lock(mutex_);
    is_released_ = true;
    changed_.notify_all();
    return changed_.wait_for(lock, write_patience, [&] { return threads_done_ == thread_count; });
  }

  void on_admission() { ++node_count_; }

  void on_eviction(NodeId node) {
    const std::lock_guard lock(mutex_);
    evicted_.insert(node);
    obsolete_.push_back(lock_name(user_.job, node));
    changed_.notify_all();
  }

  OpenFolder open(FolderUse use, const std::function<void()>& on_wait) {
    for (bool may_retry = use == FolderUse::write;; may_retry = false) {
      const auto [stage, problem, owner] = await_outcome(use, on_wait);
      OpenFolder folder{open_route(), owner};
      const int error = errno;
      const bool is_locked = stage == Stage::held && has_lock(folder, name_);
      if (!is_locked && await_export()) return open(use, on_wait);
      errno = error;
      if (!folder.handle && errno != ENOENT && stage != Stage::failed)
        throw_system_error("open " + path_);
      if (use == FolderUse::read && stage != Stage::held) {
        folder = open_folder(route_, use);
        if (folder.handle && has_new_user(folder)) throw replaced();
        return folder;
      }
      if (is_locked) {
        if (use == FolderUse::write) user_.before_write();
        return folder;
      }

      const bool was_cleared = stage == Stage::held && is_cleared(folder);
      if (use == FolderUse::read && was_cleared) return folder;
      if (!may_retry || (stage == Stage::held && !was_cleared))
        throw stage == Stage::failed ? Error(problem) : replaced();
      enter(Stage::looking);
    }
  }

 private:
  // The lock's file may be gone in `held`, so each use looks for it.
  enum class Stage { looking, making, held, failed, refused };

  [[nodiscard]] Error replaced() const {
    return Error(path_ + " has been replaced, or taken from this node by another job");
  }

  // Returns whether it had to wait. It notes no progress, so the disk counts as stalled meanwhile.
  bool await_export() {
    bool has_waited = false;
    for (; route_ != path_ && is_export_missing(route_); has_waited = true) {
      std::unique_lock lock(mutex_);
      if (changed_.wait_for(lock, export_retry_interval, [this] { return is_released_; }))
        throw Error("the job is over");
    }
    return has_waited;
  }

  [[nodiscard]] Descriptor open_route() const {
    return Descriptor(::open(route_.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  }

  [[nodiscard]] bool is_renamed() const {
    std::error_code missing;
    return route_ != path_ && !std::filesystem::equivalent(route_, path_, missing);
  }

  static bool has_lock(const OpenFolder& folder, const std::string& name) {
    const Descriptor file = open_lock(folder.handle.get(), name);
    struct stat status {};
    return ::fstat(file.get(), &status) == 0 && status.st_uid == folder.user;
  }

  // Whether this node's lock went only because somebody removed or emptied the folder.
  [[nodiscard]] bool is_cleared(const OpenFolder& folder) {
    if (!folder.handle) return true;
    const int handle = folder.handle.get();
    return flushes_in(handle).empty() || (has_lock_of(handle, user_.job) && !has_new_user(folder));
  }

  // Whether another job has saved a checkpoint there since this node first looked. A job that has
  // ended leaves no lock, so only this shows it.
  [[nodiscard]] bool has_new_user(const OpenFolder& folder) {
    std::set<JobId> users;
    for (const Flush& flush : flushes_in(folder.handle.get())) users.insert(flush.version.job);
    users.erase(user_.job);
    const std::lock_guard lock(mutex_);
    if (!earlier_users_) earlier_users_ = users;
    return !std::ranges::includes(*earlier_users_, users);
  }

  // Each node makes its file and then looks for other jobs', so of two that start together at least
  // one sees the other. That one steps back, for a random time.
  Descriptor take() {
    std::random_device random;
    while (true) {
      std::optional<std::vector<std::string>> stale = std::vector<std::string>();
      if (const Descriptor folder = open_route()) {
        const auto on_wait = [this] {
          if (!enter(Stage::looking)) throw Error("the job is over");
        };
        stale = await_vacancy(folder.get(), user_.job, on_wait,
                              std::bind_front(&Shared::pool, this), user_.is_listening);
      }
      if (!enter(stale ? Stage::making : Stage::refused) || !stale) return {};

      const OpenFolder folder = open_folder(route_, FolderUse::write);
      const int handle = folder.handle.get();
      Descriptor file = make_lock(handle, name_, node_count_, user_.endpoint);
      if (std::ranges::includes(*stale, foreign_locks(handle, user_.job))) {
        for (const std::string& name : *stale) ::unlinkat(handle, name.c_str(), 0);
        if (!is_admitted()) {
          ::unlinkat(handle, name_.c_str(), 0);
          enter(Stage::refused);
          return {};
        }
        struct stat status {};
        checked(::fstat(file.get(), &status), "examine its lock");
        // Any time may have passed since `open` found the folder cleared.
        if (has_new_user(folder)) checked(::unlinkat(handle, name_.c_str(), 0), "remove its lock");
        if (!enter(Stage::held, "", status.st_uid)) ::unlinkat(handle, name_.c_str(), 0);
        return file;
      }
      file.reset();
      ::unlinkat(handle, name_.c_str(), 0);
      enter(Stage::looking);
      std::this_thread::sleep_for(random() % 200 * 1ms);
    }
  }

  bool is_admitted() {
    const std::string refusal = user_.on_held();
    const std::lock_guard lock(mutex_);
    if (!refusal.empty()) refusal_ = refusal;
    return refusal.empty();
  }

  // Only the renewing thread can reach the agent, so the result lags a little.
  std::set<std::string> pool(const std::set<std::string>& held) {
    const std::lock_guard lock(mutex_);
    if (!others_held_) others_held_.emplace();
    others_held_->insert(held.begin(), held.end());
    return *others_held_;
  }

  // Returns false once the lock is no longer wanted.
  bool enter(Stage stage, const std::string& problem = "", uid_t owner = ::geteuid()) {
    const std::lock_guard lock(mutex_);
    stage_ = stage;
    entered_ = Clock::now();
    problem_ = fmt::format("in {}: {}", path_, problem);
    owner_ = owner;
    changed_.notify_all();
    return !is_released_;
  }

  bool await_retry() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this] { return is_released_ || stage_ == Stage::looking; });
    return !is_released_;
  }

  std::tuple<Stage, std::string, uid_t> await_outcome(FolderUse use,
                                                      const std::function<void()>& on_wait) {
    // Only a protected job changes files because of what it reads, so it has more reason to wait.
    const Duration patience = user_.checked_folder.empty() ? write_patience / 3 : write_patience;
    std::unique_lock lock(mutex_);
    // After a refusal the job is being stopped. An error here would only bury that message.
    while (stage_ != Stage::held && stage_ != Stage::failed) {
      if (is_released_) throw Error("the job is over");
      const bool is_stalled = Clock::now() - entered_ > patience;
      const bool may_go_without = stage_ == Stage::making && use == FolderUse::read;
      if (may_go_without && is_stalled) break;
      const Instant seen = entered_;
      changed_.wait_for(lock, wait_notice_interval);
      if (entered_ == seen && !may_go_without && stage_ != Stage::refused) continue;
      lock.unlock();
      on_wait();
      lock.lock();
    }
    return {stage_, problem_, owner_};
  }

  const std::string path_;
  const std::string route_;
  const FolderUser user_;
  const std::string name_;
  std::atomic<std::size_t> node_count_;

  std::mutex mutex_;
  std::condition_variable changed_;
  Stage stage_ = Stage::looking;
  Instant entered_ = Clock::now();
  std::optional<Instant> renewing_since_;
  std::string problem_;
  std::string refusal_ = "is held by a job that is running";
  uid_t owner_ = ::geteuid();
  std::set<NodeId> evicted_;
  std::vector<std::string> obsolete_;  // The locks of evicted nodes, still to be removed.
  // Another job's locks, as any node of ours has found them held. Unset until this node must know.
  std::optional<std::set<std::string>> others_held_;
  std::optional<std::set<JobId>> earlier_users_;  // See `has_new_user`.
  bool is_released_ = false;
  std::size_t threads_done_ = 0;
};

FolderLock::FolderLock(const std::string& path, FolderUser user, NodeId self,
                       std::size_t node_count)
    : shared_(std::make_shared<Shared>(path, std::move(user), self, node_count)) {
  for (const auto work : {&Shared::keep, &Shared::renew}) {
    threads_.emplace_back([work, shared = shared_] {
      sigset_t all;
      ::sigfillset(&all);
      ::pthread_sigmask(SIG_BLOCK, &all, nullptr);
      ::pthread_setname_np(::pthread_self(), "folder-lock");
      std::invoke(work, *shared);
      shared->on_thread_done();
    });
  }
}

FolderLock::~FolderLock() {
  const bool are_done = shared_->release(threads_.size());
  for (std::thread& thread : threads_) are_done ? thread.join() : thread.detach();
}

void FolderLock::on_admission() { shared_->on_admission(); }

void FolderLock::on_eviction(NodeId node) { shared_->on_eviction(node); }

std::optional<Instant> FolderLock::busy_since() const { return shared_->busy_since(); }

FolderLock::Opener FolderLock::opener() const { return std::bind_front(&Shared::open, shared_); }

}  // namespace tocsin::store
