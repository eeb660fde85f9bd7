#include "mpi/calls/groups.hpp"

#include <algorithm>
#include <utility>
#include <vector>

#include "mpi/entry/handle_table.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Group;

constinit HandleTable<messaging::GroupRef> groups(MPI_GROUP_NULL, MPI_ERR_GROUP, "a group");

void return_group(const Group& source, std::vector<ProcessId> members, MPI_Group& newgroup) {
  newgroup =
      add_group(messaging::make_group(std::move(members), source.session()), source.session());
}

void check_rank(const Group& group, long rank, const char* argument) {
  if (rank < 0 || rank >= group.size()) {
    reject(MPI_ERR_RANK, "{} holds {}, but the group has {} ranks", argument, rank, group.size());
  }
}

// A flag for each rank of the group, set if it is in `ranks`. Rejects duplicates.
std::vector<bool> marked(const Group& group, std::span<const int> ranks, const char* argument) {
  std::vector<bool> named(group.size());
  for (const int rank : ranks) {
    check_rank(group, rank, argument);
    if (named[rank]) reject(MPI_ERR_RANK, "{} holds {} twice", argument, rank);
    named[rank] = true;
  }
  return named;
}

std::vector<int> expanded(const Group& group, std::span<RankRange> ranges) {
  std::vector<int> ranks;
  for (const auto& [first, last, stride] : ranges) {
    if (stride == 0 || (stride > 0 ? first > last : first < last)) {
      reject(MPI_ERR_ARG, "ranges holds a stride of {}, which cannot lead from {} to {}", stride,
             first, last);
    }
    for (long rank = first; stride > 0 ? rank <= last : rank >= last; rank += stride) {
      check_rank(group, rank, "ranges");
      ranks.push_back(static_cast<int>(rank));
    }
  }
  return ranks;
}

void include(const Group& group, std::span<const int> ranks, const char* argument,
             MPI_Group& newgroup) {
  marked(group, ranks, argument);
  std::vector<ProcessId> members;
  for (const int rank : ranks) members.push_back(group[rank]);
  return_group(group, std::move(members), newgroup);
}

void exclude(const Group& group, std::span<const int> ranks, const char* argument,
             MPI_Group& newgroup) {
  const std::vector<bool> excluded = marked(group, ranks, argument);
  return_group(group,
               members_if(group, [&](ProcessId each) { return !excluded[*group.rank_of(each)]; }),
               newgroup);
}

}  // namespace

const Group& to_group(MPI_Group handle, const char* argument) {
  static const Group empty({});
  return handle == MPI_GROUP_EMPTY ? empty : *groups.at(handle, argument);
}

MPI_Group add_group(messaging::GroupRef group, messaging::SessionId session) {
  if (group->size() == 0) return MPI_GROUP_EMPTY;
  if (group->session() != session) group = make_group(group->members(), session);
  return groups.add(std::move(group));
}

int compare(const Group& one, const Group& other) {
  if (one.members() == other.members()) return MPI_IDENT;
  return one.size() == other.size() && one.includes(other) ? MPI_SIMILAR : MPI_UNEQUAL;
}

void group_size(const Group& group, int& size) { size = group.size(); }

void group_rank(const Group& group, int& rank) {
  rank = group.rank_of(engine().self()).value_or(MPI_UNDEFINED);
}

void group_translate_ranks(const Group& group1, std::span<const int> ranks1, const Group& group2,
                           std::span<int> ranks2) {
  std::ranges::transform(ranks1, ranks2.begin(), [&](int rank) {
    if (rank == MPI_PROC_NULL) return rank;
    check_rank(group1, rank, "ranks1");
    return group2.rank_of(group1[rank]).value_or(MPI_UNDEFINED);
  });
}

void group_compare(const Group& group1, const Group& group2, int& result) {
  result = compare(group1, group2);
}

void group_union(const Group& group1, const Group& group2, MPI_Group& newgroup) {
  std::vector<ProcessId> members = group1.members();
  for (const ProcessId member : group2.members()) {
    if (!group1.contains(member)) members.push_back(member);
  }
  return_group(group1.size() > 0 ? group1 : group2, std::move(members), newgroup);
}

void group_intersection(const Group& group1, const Group& group2, MPI_Group& newgroup) {
  return_group(group1, members_if(group1, [&](ProcessId each) { return group2.contains(each); }),
               newgroup);
}

void group_difference(const Group& group1, const Group& group2, MPI_Group& newgroup) {
  return_group(group1, members_if(group1, [&](ProcessId each) { return !group2.contains(each); }),
               newgroup);
}

void group_incl(const Group& group, std::span<const int> ranks, MPI_Group& newgroup) {
  include(group, ranks, "ranks", newgroup);
}

void group_excl(const Group& group, std::span<const int> ranks, MPI_Group& newgroup) {
  exclude(group, ranks, "ranks", newgroup);
}

void group_range_incl(const Group& group, std::span<RankRange> ranges, MPI_Group& newgroup) {
  include(group, expanded(group, ranges), "ranges", newgroup);
}

void group_range_excl(const Group& group, std::span<RankRange> ranges, MPI_Group& newgroup) {
  exclude(group, expanded(group, ranges), "ranges", newgroup);
}

void group_free(MPI_Group& group) {
  // Constructors may return the empty group, so programs free it like any other.
  if (group != MPI_GROUP_EMPTY) groups.remove(group, "group");
  group = MPI_GROUP_NULL;
}

}  // namespace tocsin::mpi
