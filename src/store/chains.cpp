#include "store/chains.hpp"

#include <algorithm>

namespace tocsin::store {
namespace {

// When a whole group encodes, this is also about what each link has under way. A rebuild has the
// group to itself, and needs a block for each of its links, several times over.
constexpr std::uint64_t encoding_window = 2 << 20;
constexpr std::uint64_t fetching_window = 12 << 20;

}  // namespace

Chains::TaskId Chains::start(Task task) {
  const std::uint64_t begin = task.begin;
  tasks_.emplace(++last_id_, Running{std::move(task), begin});
  return last_id_;
}

void Chains::cancel(TaskId id) {
  const auto entry = tasks_.extract(id);
  if (!entry) return;
  for (const auto& [offset, block] : entry.mapped().under_way) bytes_under_way_ -= block.size;
}

void Chains::advance() {
  const auto has_ended = [](const auto& entry) {
    return entry.second.broken_at || entry.second.done() >= entry.second.task.end;
  };
  for (;;) {
    for (const bool is_encoding : {false, true}) {
      for (auto& [id, running] : tasks_) {
        if (running.task.is_encoding == is_encoding) send_more(id, running);
      }
    }
    const auto ended = std::ranges::find_if(tasks_, has_ended);
    if (ended == tasks_.end()) return;
    Running& running = ended->second;
    const auto on_end = std::move(running.task.on_end);
    const auto outcome =
        running.broken_at ? std::optional(Break{*running.broken_at, running.done()}) : std::nullopt;
    cancel(ended->first);
    on_end(outcome);
  }
}

// A task may always have one block under way, so that one which waits for a silent node cannot stop
// the others.
void Chains::send_more(TaskId id, Running& running) {
  const Task& task = running.task;
  const std::uint64_t window = task.is_encoding ? encoding_window : fetching_window;
  while (!running.broken_at && running.next < task.end &&
         (running.under_way.empty() || bytes_under_way_ < window)) {
    Block block = task.block_at(running.next);
    for (const Term& term : block.terms) {
      if (!view_.is_live(term.host)) running.broken_at = term.seat;
    }
    if (running.broken_at) return;
    forward({self_,
             id,
             running.next,
             block.size,
             task.layout,
             task.is_encoding,
             {block.terms.rbegin(), block.terms.rend()}},
            {});
    bytes_under_way_ += block.size;
    const std::uint64_t offset = std::exchange(running.next, running.next + block.size);
    running.under_way.emplace(offset, std::move(block));
  }
}

void Chains::on_chain(Chain chain, Bytes sum) {
  if (chain.size > block_size) return;
  if (sum.size() != chain.size) {
    sum = blocks_.take(chain.size);
    std::ranges::fill(sum, std::byte{0});
  }
  for (; !chain.terms.empty() && chain.terms.back().host == self_; chain.terms.pop_back()) {
    if (holdings_.add_term(chain.layout, chain.terms.back(), sum)) continue;
    return send_(chain.requester, BrokenChain{chain.task, chain.terms.back().seat}, {});
  }
  if (!chain.terms.empty() || chain.requester != self_) {
    return forward(std::move(chain), std::move(sum));
  }
  accept(chain, sum);
  blocks_.give_back(std::move(sum));
}

void Chains::forward(Chain chain, Bytes sum) {
  const NodeId next = chain.terms.empty() ? chain.requester : chain.terms.back().host;
  send_(next, std::move(chain), std::move(sum));
}

void Chains::accept(const Chain& chain, ByteView sum) {
  const auto task = tasks_.find(chain.task);
  if (task == tasks_.end()) return;
  Running& running = task->second;
  const auto block = running.under_way.find(chain.offset);
  if (block == running.under_way.end() || block->second.size != sum.size()) return;
  running.task.buffer->write(chain.offset, sum);
  bytes_under_way_ -= sum.size();
  running.under_way.erase(block);
}

void Chains::on_broken_chain(const BrokenChain& notice) {
  const auto task = tasks_.find(notice.task);
  if (task != tasks_.end()) task->second.broken_at = notice.seat;
}

void Chains::on_eviction(NodeId node) {
  for (auto& [id, running] : tasks_) {
    for (const auto& [offset, block] : running.under_way) {
      const auto term = std::ranges::find(block.terms, node, &Term::host);
      if (term != block.terms.end()) running.broken_at = term->seat;
    }
  }
}

Work Chains::work() const {
  Work work;
  for (const auto& [id, running] : tasks_) {
    (running.task.is_encoding ? work.to_encode : work.to_restore) +=
        running.task.end - running.done();
  }
  return work;
}

}  // namespace tocsin::store
