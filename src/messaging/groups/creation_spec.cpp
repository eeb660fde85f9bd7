#include "messaging/groups/creation_spec.hpp"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>

namespace tocsin::messaging {
namespace {

// Creations in which all members take part number their tags from 0, and stay below this.
constexpr std::uint32_t first_private_tag = 1U << 30;

int tag_for(std::size_t number) { return static_cast<int>(2 * number % first_private_tag); }

CreationSpec among_all(Communicator& parent) {
  CreationSpec spec{.indices = std::vector<int>(parent.members().size()),
                    .tag = tag_for(parent.next_creation())};
  std::iota(spec.indices.begin(), spec.indices.end(), 0);
  return spec;
}

std::vector<int> ranking(std::span<const Assignment> table, std::int32_t color) {
  std::vector<int> positions;
  for (int position = 0; position < std::ssize(table); ++position) {
    if (table[position].choice.color == color) positions.push_back(position);
  }
  std::ranges::stable_sort(positions, {}, [&](int each) { return table[each].choice.order; });
  return positions;
}

}  // namespace

int private_creation_tag(std::size_t name) {
  return static_cast<int>(first_private_tag) + tag_for(name);
}

CreationSpec CreationSpec::duplicate(Communicator& parent) {
  CreationSpec spec = among_all(parent);
  spec.group = parent.group();
  spec.remote_group = parent.remote_group();
  return spec;
}

CreationSpec CreationSpec::split(Communicator& parent, SplitChoice choice) {
  CreationSpec spec = among_all(parent);
  spec.choice = choice;
  spec.keeps_sides = parent.is_inter();
  return spec;
}

CreationSpec CreationSpec::merge(Communicator& parent, bool high) {
  CreationSpec spec = among_all(parent);
  spec.choice = SplitChoice{.order = (high ? 2 : 0) + (parent.merges_first ? 0 : 1)};
  return spec;
}

CreationSpec CreationSpec::subset(Communicator& parent, GroupRef group, int tag) {
  std::vector<int> indices;
  for (const ProcessId member : group->members()) {
    indices.push_back(parent.group()->rank_of(member).value());
  }
  // After a death, a program retries with the same tag and without the dead members. Hashing the
  // members into the tag keeps the failed attempt's messages from matching in the new one.
  const std::string_view bytes(reinterpret_cast<const char*>(indices.data()),
                               indices.size() * sizeof(int));
  const int hashed = private_creation_tag(std::hash<std::string_view>{}(bytes) + tag);
  return {.indices = std::move(indices), .tag = hashed, .group = std::move(group)};
}

CommunicatorRef build(Communicator& parent, const CreationSpec& spec,
                      std::span<const Assignment> table) {
  if (!spec.choice) {
    return std::make_shared<Communicator>(parent.engine(), table.front().context_id, spec.group,
                                          spec.remote_group);
  }
  if (spec.choice->color == SplitChoice::no_color) return nullptr;

  std::vector<ProcessId> local;
  std::vector<ProcessId> remote;
  for (const int index : ranking(table, spec.choice->color)) {
    const ProcessId member = parent.members()[index];
    (spec.keeps_sides && !parent.group()->contains(member) ? remote : local).push_back(member);
  }
  if (spec.keeps_sides && remote.empty()) return nullptr;
  return std::make_shared<Communicator>(
      parent.engine(), table[parent.local_offset() + parent.rank()].context_id,
      make_group(std::move(local)), remote.empty() ? nullptr : make_group(std::move(remote)));
}

}  // namespace tocsin::messaging
