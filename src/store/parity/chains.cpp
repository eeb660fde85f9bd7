#include "store/parity/chains.hpp"

#include <algorithm>

namespace tocsin::store {
namespace {

// The window on a slow network. When a whole group encodes, this is also about what each link has
// under way. A rebuild has the group to itself, and needs a block for each of its links, several
// times over.
constexpr std::uint64_t encoding_window_min = 2 << 20;
constexpr std::uint64_t fetching_window_min = 12 << 20;
// On a fast one the window grows for as long as blocks come back within the target, so the store
// adds no more than that to any queue which the program's messages share.
constexpr Duration round_trip_target = 25ms;
// Beyond this, the sums under way no longer fit in the caches.
constexpr std::uint64_t window_per_worker_max = 3 << 20;
// A task uses one worker for this much, since each costs connections.
constexpr std::uint64_t bytes_per_worker_min = 2 << 20;

}  // namespace

Chains::TaskId Chains::start(Task task) {
  const std::lock_guard lock(mutex_);
  if (tasks_.empty()) window_ = encoding_window_min;
  const std::uint64_t begin = task.begin;
  tasks_.emplace(++last_id_, Running{std::move(task), begin});
  send_more();  // The caller may go on to allocate other tasks' buffers, which takes long.
  return last_id_;
}

void Chains::cancel(TaskId id) {
  if (tasks_.contains(id)) std::ignore = remove(id);
}

Chains::Running Chains::remove(TaskId id) {
  const auto closed = gate_.close();
  const std::lock_guard lock(mutex_);
  Running running = std::move(tasks_.extract(id).mapped());
  for (const auto& [offset, sent] : running.under_way) release(sent);
  return running;
}

void Chains::advance() {
  for (;;) {
    std::unique_lock lock(mutex_);
    send_more();
    const auto ended =
        std::ranges::find_if(tasks_, [](const auto& entry) { return entry.second.has_ended(); });
    if (ended == tasks_.end()) return;
    lock.unlock();
    const Running running = remove(ended->first);
    running.task.on_end(running.broken_at
                            ? std::optional(Break{*running.broken_at, running.done(), running.gap})
                            : std::nullopt);
  }
}

void Chains::send_more() {
  for (const bool is_encoding : {false, true}) {
    for (auto& [id, running] : tasks_) {
      if (running.task.is_encoding == is_encoding) send_more(id, running);
    }
  }
}

// A task may always have one block under way, so that one which waits for a silent node cannot stop
// the others.
void Chains::send_more(TaskId id, Running& running) {
  const Task& task = running.task;
  const std::uint64_t window = task.is_encoding ? window_ : std::max(window_, fetching_window_min);
  while (!running.broken_at && running.next < task.end &&
         (running.under_way.empty() || bytes_under_way_ < window)) {
    Sent sent{task.block_at(running.next), choose_channel(task), Clock::now()};
    const auto& [size, terms, base] = sent.block;
    for (const Term& term : terms) {
      if (!view_.is_live(term.host)) running.broken_at = term.seat;
    }
    if (running.broken_at) return handlers_.request_advance();
    Chain chain{self_,
                id,
                running.next,
                size,
                task.layout,
                task.is_encoding,
                {terms.rbegin(), terms.rend()}};
    if (task.holder_of_p) {
      sent.cost = size * std::max<std::uint64_t>(terms.size(), 1);
      handlers_.send(sent.channel, task.holder_of_p->node,
                     Gather{std::move(chain), task.holder_of_p->set, base});
    } else {
      sent.cost = size;
      handlers_.send(sent.channel, terms.empty() ? self_ : terms.front().host, std::move(chain));
    }
    bytes_under_way_ += sent.cost;
    loads_[sent.channel] += sent.cost;
    const std::uint64_t offset = std::exchange(running.next, running.next + size);
    running.under_way.emplace(offset, std::move(sent));
  }
}

// A task of one block is not worth a thread, so a job with small checkpoints starts none.
ChannelId Chains::choose_channel(const Task& task) const {
  if (task.end <= block_size) return server_channel;
  const std::size_t count =
      std::clamp<std::size_t>(task.end / bytes_per_worker_min, 1, loads_.size() - 1);
  const auto first = loads_.begin() + 1;
  return std::min_element(first, first + static_cast<std::ptrdiff_t>(count)) - loads_.begin();
}

void Chains::release(const Sent& sent) {
  bytes_under_way_ -= sent.cost;
  loads_[sent.channel] -= sent.cost;
}

// In one round trip the window doubles, or else halves.
void Chains::adjust_window(const Sent& answered) {
  const std::uint64_t size = answered.cost;
  const bool is_prompt = Clock::now() - answered.time < round_trip_target;
  window_ = std::clamp(is_prompt ? window_ + size : window_ - std::min(window_, size / 2),
                       encoding_window_min, window_per_worker_max * loads_.size());
}

void Chains::accept(const Chain& chain, std::span<std::byte> sum) {
  std::unique_lock lock(mutex_);
  const auto task = tasks_.find(chain.task);
  if (task == tasks_.end()) return;
  Running& running = task->second;
  const auto awaited = running.under_way.find(chain.offset);
  if (awaited == running.under_way.end() || awaited->second.block.size != sum.size()) return;
  release(awaited->second);
  adjust_window(awaited->second);
  const Block block = std::move(running.under_way.extract(awaited).mapped().block);
  send_more();
  if (running.has_ended()) handlers_.request_advance();
  // The task cannot be removed while this thread is inside the gate.
  lock.unlock();
  if (running.task.on_sum(chain.offset, block, sum)) return;
  lock.lock();
  running.broken_at = self_;
  running.first_rejected = std::min(running.first_rejected, chain.offset);
  handlers_.request_advance();
}

void Chains::on_broken_chain(const BrokenChain& notice) {
  const std::lock_guard lock(mutex_);
  const auto task = tasks_.find(notice.task);
  if (task == tasks_.end()) return;
  task->second.broken_at = notice.seat;
  task->second.gap = notice.gap;
  handlers_.request_advance();
}

void Chains::on_eviction(NodeId node) {
  const std::lock_guard lock(mutex_);
  for (auto& [id, running] : tasks_) {
    for (const auto& [offset, sent] : running.under_way) {
      const auto term = std::ranges::find(sent.block.terms, node, &Term::host);
      if (term != sent.block.terms.end()) running.broken_at = term->seat;
    }
  }
}

Work Chains::work() const {
  const std::lock_guard lock(mutex_);
  Work work;
  for (const auto& [id, running] : tasks_) {
    (running.task.is_encoding ? work.to_encode : work.to_restore) +=
        running.task.end - running.done();
  }
  return work;
}

}  // namespace tocsin::store
