#include "messaging/groups/creation.hpp"

#include <algorithm>
#include <map>
#include <set>
#include <utility>

#include "messaging/groups/plain_collectives.hpp"

namespace tocsin::messaging {
namespace {

bool lacks_context_id(const Assignment& entry) {
  return entry.choice.color != SplitChoice::no_color && entry.context_id == ContextId{};
}

// One node lends the ids for up to this many colors. Every member holds every spare id, so those
// would cost more than they save for more.
constexpr std::size_t lent_colors_max = 8;

// Whether `spec` is for a blocking creation that may use spare ids. All members agree, unless one
// has seen a fault, which fails the creation at all of them whichever way each goes about it.
bool suits_spare_ids(Communicator& parent, const CreationSpec& spec) {
  parent.engine().check_for_faults();
  return spec.tag < private_creation_tag(0) && !parent.is_inter() && !parent.revoked() &&
         parent.failed().empty() && parent.spare_ids().count_creation();
}

// Returns nothing, at every member, if there are too few spare ids.
std::optional<Status> create_with_spare_ids(Communicator& parent, const CreationSpec& spec,
                                            CommunicatorRef& result) {
  CommunicatorRef root = spec.is_revoked_with_parent ? parent.share() : parent.root_for_derived();
  std::vector<SplitChoice> choices(1);
  Status status = spec.choice ? allgather_values(parent, *spec.choice, choices) : Status{};
  if (!status.ok()) return status;
  std::set<std::int32_t> colors;
  for (const SplitChoice& choice : choices) colors.insert(choice.color);
  colors.erase(SplitChoice::no_color);

  SpareContextIds& spares = parent.spare_ids();
  if (colors.size() > lent_colors_max) return std::nullopt;
  if (spares.size() < colors.size()) status = spares.refill(parent);
  if (!status.ok()) return status;
  if (spares.size() < colors.size()) return std::nullopt;

  const auto own_color = colors.find(spec.choice.value_or(SplitChoice{}).color);
  const auto id = spares.take(colors.size(), std::distance(colors.begin(), own_color));
  std::vector<Assignment> table(choices.size());
  for (std::size_t index = 0; index < table.size(); ++index)
    table[index] = {choices[index], id.value_or(ContextId{})};  // Only this member's id is read.
  CommunicatorRef built = build(parent, spec, table);
  if (built) built->mark_known_to_all();

  status = synchronize(parent);
  if (built && status.ok()) {
    parent.adopt(*built, std::move(root));
    result = std::move(built);
  } else if (built) {
    built->revoke();
  }
  return status;
}

}  // namespace

Creation::Creation(Communicator& parent, CreationSpec spec, CommunicatorCallback deliver)
    : parent_(parent.share()),
      root_(spec.is_revoked_with_parent ? parent.share() : parent.root_for_derived()),
      spec_(std::move(spec)),
      deliver_(std::move(deliver)),
      request_id_(parent.engine().begin_creation()),
      table_(spec_.choice ? spec_.indices.size() : 1),
      tree_exchange_(parent, spec_.indices) {
  parent.engine().check_for_faults();
  if (spec_.choice) table_[tree_exchange_.position()].choice = *spec_.choice;
  tree_exchange_.receive_from_children(table_tag(), choice_bytes());
  parent.engine().add(*this);
  Creation::advance();
}

void Creation::advance() {
  while (step()) {
  }
}

bool Creation::step() {
  // No member can succeed until this process has reported ready, so a fault now fails them all.
  if (stage_ < Stage::awaiting_outcome && blocking_failure()) announce(false);
  if (!tree_exchange_.settled() || (allocation_ && !allocation_->done())) return false;

  switch (stage_) {
    case Stage::gathering:
      allocate_context_ids();
      return true;
    case Stage::allocating:
      record_context_ids();
      stage_ = Stage::awaiting_table;
      if (!tree_exchange_.is_root()) {
        tree_exchange_.send_to_parent(table_tag(), choice_bytes());
        tree_exchange_.receive_from_parent(table_tag(), table_bytes());
      }
      return true;
    case Stage::awaiting_table:
      broadcast_table();
      return true;
    case Stage::sending_choices:
      stage_ = Stage::gathering;
      tree_exchange_.receive_from_children(table_tag(), choice_bytes());
      return true;
    case Stage::awaiting_children:
      if (tree_exchange_.is_root()) {
        announce(true);
      } else {
        stage_ = Stage::awaiting_outcome;
        tree_exchange_.send_to_parent(outcome_tag(), {});
        tree_exchange_.receive_from_parent(outcome_tag(),
                                           std::as_writable_bytes(std::span(&success_, 1)));
      }
      return true;
    case Stage::awaiting_outcome:
      announce(success_ && tree_exchange_.all_received());
      return true;
    case Stage::announcing:
      return finish();
  }
  return false;
}

// The root does so for all colors at first. In a repetition, each first member does for its own.
void Creation::allocate_context_ids() {
  stage_ = Stage::allocating;
  if (!is_repeating_ && !tree_exchange_.is_root()) return;
  const auto entry_at = [&](std::size_t position) { return table_[spec_.choice ? position : 0]; };
  const std::int32_t own_color = entry_at(tree_exchange_.position()).choice.color;
  std::map<std::int32_t, std::vector<ProcessId>> by_color;
  for (std::size_t position = 0; position < tree_exchange_.size(); ++position) {
    const Assignment entry = entry_at(position);
    if (!lacks_context_id(entry) || (is_repeating_ && entry.choice.color != own_color)) continue;
    if (position < tree_exchange_.position()) return;
    by_color[entry.choice.color].push_back(tree_exchange_.process_at(position));
    if (by_color.size() > lent_colors_max) return;
  }

  std::vector<board::AllocateContextId> calls;
  for (auto& [color, members] : by_color) {
    colors_.push_back(color);
    calls.push_back({.members = std::move(members), .is_loan = color != own_color});
  }
  allocation_.emplace(parent_->engine(), std::move(calls));
}

// In a repetition, only the entry of a color's first member brings its id to the root.
void Creation::record_context_ids() {
  std::map<std::int32_t, ContextId> ids;
  for (std::size_t index = 0; index < colors_.size(); ++index)
    ids[colors_[index]] = allocation_->replies()[index].group.value_or(ContextId{});
  colors_.clear();
  if (ids.empty() && !tree_exchange_.is_root()) return;
  for (Assignment& entry : table_) {
    if (ids.contains(entry.choice.color)) {
      entry.context_id = ids[entry.choice.color];
    } else if (tree_exchange_.is_root()) {
      ids[entry.choice.color] = entry.context_id;
    }
  }
}

void Creation::broadcast_table() {
  const bool is_complete = std::ranges::none_of(table_, lacks_context_id);
  if (!is_complete && spec_.choice && !std::exchange(is_repeating_, true)) {
    stage_ = Stage::sending_choices;
    return tree_exchange_.send_to_children(table_tag(), table_bytes());
  }
  stage_ = Stage::awaiting_children;
  tree_exchange_.send_to_children(table_tag(), table_bytes());
  tree_exchange_.receive_from_children(outcome_tag(), {});
  if (is_complete) built_ = build(*parent_, spec_, table_);
  if (built_) built_->mark_known_to_all();
}

void Creation::announce(bool success) {
  // A child without the table is not waiting for the outcome, and will see the fault by itself.
  const bool children_may_wait = stage_ >= Stage::awaiting_children;
  stage_ = Stage::announcing;
  allocation_.reset();
  tree_exchange_.abandon_transfers();
  success_ = success;
  if (children_may_wait)
    tree_exchange_.send_to_children(outcome_tag(), std::as_bytes(std::span(&success_, 1)));
}

bool Creation::finish() {
  // A negative outcome can arrive before the fault that caused it. Wait for the fault, so that the
  // status can name it.
  std::optional<Status> status = success_ ? Status{} : blocking_failure();
  if (!status) return false;
  if (success_ && std::ranges::any_of(table_, lacks_context_id))
    status->failure = FailureKind::out_of_context_ids;

  Observer::unlink();
  parent_->engine().end_creation(request_id_,
                                 built_ ? std::optional(built_->context_id()) : std::nullopt);
  if (built_ && success_) {
    parent_->adopt(*built_, std::move(root_));
  } else if (built_) {
    std::exchange(built_, nullptr)->revoke();
  }
  deliver_(std::move(built_));
  complete(*status);
  return false;
}

std::optional<Status> Creation::blocking_failure() const {
  if (parent_->revoked()) return Status::revocation();
  for (const ProcessId dead : parent_->failed()) {
    if (!spec_.group || parent_->is_inter() || spec_.group->contains(dead)) {
      return Status::death_of(dead);
    }
  }
  return std::nullopt;
}

std::span<std::byte> Creation::table_bytes() { return std::as_writable_bytes(std::span(table_)); }

std::span<std::byte> Creation::choice_bytes() {
  return spec_.choice ? table_bytes() : std::span<std::byte>();
}

Status create(Communicator& parent, CreationSpec spec, CommunicatorRef& result) {
  if (suits_spare_ids(parent, spec)) {
    result = nullptr;
    const CommunicatorRef kept = parent.share();
    if (const std::optional<Status> status = create_with_spare_ids(parent, spec, result))
      return *status;
    parent.spare_ids().start_counting_again();
  }
  const Creation creation(parent, std::move(spec),
                          [&](CommunicatorRef made) { result = std::move(made); });
  return parent.engine().wait(creation);
}

}  // namespace tocsin::messaging
