// Describes which communicators a Creation is to make.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "messaging/groups/communicator.hpp"

namespace tocsin::messaging {

// Members of one color form a group, ranked by `order` (MPI's key) and then by their old rank.
struct SplitChoice {
  static constexpr std::int32_t no_color = -1;

  std::int32_t color = 0;
  std::int32_t order = 0;
};

// A tag for a creation in which only some members take part, so that no shared counter numbers it.
[[nodiscard]] int private_creation_tag(std::size_t name);

struct CreationSpec {
  // The same groups as the parent's.
  [[nodiscard]] static CreationSpec duplicate(Communicator& parent);
  // An intercommunicator splits into one intercommunicator for each color that both sides have.
  [[nodiscard]] static CreationSpec split(Communicator& parent, SplitChoice choice);
  // Both sides of an intercommunicator as one group.
  [[nodiscard]] static CreationSpec merge(Communicator& parent, bool high);
  // Only the members of `group` take part, and only their deaths matter. `tag` is the program's.
  [[nodiscard]] static CreationSpec subset(Communicator& parent, GroupRef group, int tag);

  std::vector<int> indices;  // The participants, as indices into the parent's members.
  int tag = 0;               // Even. The creation uses this one and the next.

  // Either the groups are known from the start, or they follow from everybody's choices.
  GroupRef group;
  GroupRef remote_group;
  std::optional<SplitChoice> choice;
  bool keeps_sides = false;
  bool is_revoked_with_parent = false;  // Whatever the parent's policy.
};

// One participant's choice, and the context id of the resulting communicator.
struct Assignment {
  SplitChoice choice;
  ContextId context_id;
};

// This process's new communicator, if it gets one. With a choice, `table` has an entry for each
// member of the parent; without, just one.
[[nodiscard]] CommunicatorRef build(Communicator& parent, const CreationSpec& spec,
                                    std::span<const Assignment> table);

}  // namespace tocsin::messaging
