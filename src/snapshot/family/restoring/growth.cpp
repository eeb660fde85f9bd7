#include "snapshot/family/restoring/growth.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "base/error.hpp"
#include "base/unwatched.hpp"
#include "board/checkpoint_channel.hpp"
#include "snapshot/family/named_pids.hpp"
#include "snapshot/image/image.hpp"
#include "snapshot/image/pool_memory.hpp"

namespace tocsin::snapshot::family {
namespace {

// A member that has executed its program, its workers, and theirs.
class Pool {
 public:
  explicit Pool(const Assignment& assignment) {
    const std::vector<Member>& members = assignment.manifest.members;
    const auto add = [&](std::uint32_t member) {
      indices_[member] = images_.size();
      images_.push_back(image::Description::read(assignment.shard, members[member].offset));
    };
    for (const std::uint32_t worker : assignment.estate->workers)
      workers_[forker_of(members, members[worker])].push_back(worker);
    for (std::vector<std::uint32_t> rest{assignment.member}; !rest.empty();) {
      const std::uint32_t member = rest.back();
      rest.pop_back();
      add(member);
      rest.insert(rest.end(), workers_[member].begin(), workers_[member].end());
    }
    memory_.emplace(assignment.source(), images_);
  }

  [[nodiscard]] bool contains(std::uint32_t member) const { return indices_.contains(member); }

  const image::LoadedRegions& load(std::uint32_t member) {
    memory_->load(image_of(member));
    return *memory_;
  }

  // Workers are forked in the order of their births, so each is most like the next.
  void prepare_fork(std::uint32_t forker, std::uint32_t child) const {
    if (!contains(child)) return;
    const std::vector<std::uint32_t>& siblings = workers_.at(forker);
    const auto next = std::ranges::upper_bound(siblings, child);
    memory_->prepare_fork(image_of(child), image_of(next != siblings.end() ? *next : forker));
  }

 private:
  [[nodiscard]] const image::Description& image_of(std::uint32_t member) const {
    return images_[indices_.at(member)];
  }

  std::map<std::uint32_t, std::vector<std::uint32_t>> workers_;  // By their forker.
  std::map<std::uint32_t, std::size_t> indices_;                 // Into the images, by member.
  std::vector<image::Description> images_;
  std::optional<image::PoolMemory> memory_;
};

bool has_workers(const Assignment& assignment) {
  const std::vector<Member>& members = assignment.manifest.members;
  return std::ranges::any_of(assignment.estate->workers, [&](std::uint32_t worker) {
    return forker_of(members, members[worker]) == assignment.member;
  });
}

Descriptor open_own_executable(const Assignment& assignment) {
  const Member& member = assignment.manifest.members[assignment.member];
  return open_executable(member, image::Description::read(assignment.shard, member.offset));
}

// Keeps the member's own share of the estate, and closes the rest.
void take_share(Assignment& assignment) {
  const Estate estate = *std::exchange(assignment.estate, std::nullopt);
  for (const auto& [member, number, descriptor] : estate.files.descriptors) {
    if (member == assignment.member) assignment.opened.push_back({number, descriptor});
  }
  for (const auto& [member, index, descriptor] : estate.files.origins) {
    if (member == assignment.member) assignment.origins.push_back({index, descriptor});
  }
  for (const auto& [member, index, descriptor] : estate.files.memories) {
    if (member == assignment.member) assignment.memories.push_back({index, descriptor});
  }
  const bool is_rank = assignment.member == assignment.manifest.rank;
  assignment.passed = is_rank ? estate.passed_to_rank : estate.passed_to_relatives;
  if (is_rank) assignment.reports = estate.reports;

  const std::vector<int> all = estate.descriptors();
  std::set<int> rest(all.begin(), all.end());
  for (const int descriptor : assignment.descriptors()) rest.erase(descriptor);
  std::ranges::for_each(rest, ::close);
}

void report_start(int orders) {
  const board::CheckpointChannel channel{
      Descriptor(checked(unwatched_dup(orders), "duplicate a descriptor"))};
  channel.send({board::CheckpointMessage::Kind::started, static_cast<std::uint64_t>(::getpid())});
}

// A new process begins the loop again, for its own children.
[[noreturn]] void grow(Assignment& assignment, std::optional<Pool>& pool,
                       const image::LoadedRegions* staged) {
  const std::vector<Member>& members = assignment.manifest.members;
  const ProcessTree tree = assignment.estate->tree;
  std::uint32_t& own = assignment.member;
  while (true) {
    if (has_workers(assignment)) {
      if (!pool) execute(assignment, open_own_executable(assignment));
      pool->load(own);
    }
    const std::optional<std::uint32_t> child =
        tree.fork_children(members, own, [&](std::uint32_t next) {
          if (pool) pool->prepare_fork(own, next);
        });
    if (!child) break;
    own = *child;
    if (pool && !pool->contains(own)) pool.reset();
  }
  assignment.pids = tree.finish(members, own);
  take_share(assignment);
  if (own == assignment.manifest.rank) report_start(assignment.orders);
  trap_named_pids();
  if (pool) become_image(assignment, &pool->load(own));
  const Descriptor executable = open_own_executable(assignment);
  // The undo may have put another file in the program's place since an early execve.
  if (staged != nullptr && has_executed(executable)) become_image(assignment, staged);
  execute(assignment, executable);
}

}  // namespace

std::vector<std::uint32_t> find_workers(const std::vector<Member>& members,
                                        const std::vector<image::Description>& images) {
  std::vector<std::uint32_t> workers;
  for (std::uint32_t index = 1; index < members.size(); ++index) {
    const Member& member = members[index];
    const std::uint32_t forker = forker_of(members, member);
    if (!member.wait_status && !members[forker].wait_status &&
        member.executable == members[forker].executable &&
        member.stack_limit <= members[forker].stack_limit &&
        image::may_share_pages(images[forker], images[index]))
      workers.push_back(index);
  }
  return workers;
}

void grow_family(Assignment assignment, const image::LoadedRegions* staged) {
  std::optional<Pool> pool;
  grow(assignment, pool, staged);
}

void grow_pool(Assignment assignment) {
  try {
    image::note_start();
    std::optional<Pool> pool(assignment);
    grow(assignment, pool, nullptr);
  } catch (const Error&) {
    report_failure(assignment.orders);
  }
}

}  // namespace tocsin::snapshot::family
