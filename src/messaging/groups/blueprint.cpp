#include "messaging/groups/blueprint.hpp"

#include <algorithm>
#include <numeric>
#include <string_view>
#include <utility>

namespace tocsin::messaging {
namespace {

// Creations by all members count their tags up from 0, and stay below this.
constexpr std::uint32_t first_private_tag = 1U << 30;

int tag_for(std::size_t number) { return static_cast<int>(2 * number % first_private_tag); }

Blueprint among_all(Communicator& parent) {
  Blueprint blueprint{.places = std::vector<int>(parent.members().size()),
                      .tag = tag_for(parent.next_creation())};
  std::iota(blueprint.places.begin(), blueprint.places.end(), 0);
  return blueprint;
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

Blueprint Blueprint::duplicate(Communicator& parent) {
  Blueprint blueprint = among_all(parent);
  blueprint.group = parent.group();
  blueprint.remote_group = parent.remote_group();
  return blueprint;
}

Blueprint Blueprint::split(Communicator& parent, Choice choice) {
  Blueprint blueprint = among_all(parent);
  blueprint.choice = choice;
  blueprint.keeps_sides = parent.is_inter();
  return blueprint;
}

Blueprint Blueprint::merge(Communicator& parent, bool high) {
  Blueprint blueprint = among_all(parent);
  blueprint.choice = Choice{.order = high ? 1 : 0};
  return blueprint;
}

Blueprint Blueprint::subset(Communicator& parent, GroupRef group, int tag) {
  std::vector<int> places;
  for (const ProcessId member : group->members()) {
    places.push_back(parent.group()->rank_of(member).value());
  }
  // After a death, a program tries again under the same tag without the dead. Since the tag depends
  // on the members too, what is left of the failed attempt matches nothing in the new one.
  const std::string_view bytes(reinterpret_cast<const char*>(places.data()),
                               places.size() * sizeof(int));
  const int hashed = private_creation_tag(std::hash<std::string_view>{}(bytes) + tag);
  return {.places = std::move(places), .tag = hashed, .group = std::move(group)};
}

CommunicatorRef build(Communicator& parent, const Blueprint& blueprint,
                      std::span<const Assignment> table) {
  if (!blueprint.choice) {
    return std::make_shared<Communicator>(parent.engine(), table.front().key, blueprint.group,
                                          blueprint.remote_group);
  }
  if (blueprint.choice->color == Choice::no_color) return nullptr;

  std::vector<ProcessId> near;
  std::vector<ProcessId> far;
  for (const int place : ranking(table, blueprint.choice->color)) {
    const ProcessId member = parent.members()[place];
    (blueprint.keeps_sides && !parent.group()->contains(member) ? far : near).push_back(member);
  }
  if (blueprint.keeps_sides && far.empty()) return nullptr;
  return std::make_shared<Communicator>(
      parent.engine(), table[parent.local_offset() + parent.rank()].key,
      make_group(std::move(near)), far.empty() ? nullptr : make_group(std::move(far)));
}

}  // namespace tocsin::messaging
