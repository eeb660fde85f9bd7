#include "snapshot/files/undo/joint_folders.hpp"

#include <ranges>

#include "snapshot/files/undo/lists.hpp"
#include "snapshot/files/undo/reverse.hpp"

namespace tocsin::snapshot::files {
namespace {

using Source = FolderReport::Source;

constexpr std::string_view list_name = "joint.1";  // With the number of its format.

// What a joint folder is to be left with.
struct Goal {
  std::uint64_t version = 0;
  OldTime time;
  std::optional<TimeRange> left;
  std::optional<OldNames> names;
  std::optional<OldOrder> order;

  static auto fields(auto& self) {
    return std::tie(self.version, self.time, self.left, self.names, self.order);
  }
};

void keep_earlier(std::optional<Source>& kept, const std::optional<Source>& other) {
  if (other && (!kept || other->time < kept->time)) kept = other;
}

template <typename Kind>
std::optional<Kind> read_record(const Journal& journal, const std::optional<Source>& source) {
  if (!source) return std::nullopt;
  Record record = LogReader(journal.path() + source->log).record_at(source->offset);
  auto* found = std::get_if<Kind>(&record.entry);
  return found != nullptr ? std::optional(std::move(*found)) : std::nullopt;
}

}  // namespace

void JointFolders::take_from(History& history, const IsJoint& is_joint) {
  for (History::Step& step : history.steps) {
    if (step.outcome == History::Outcome::failed) continue;
    const auto take_sighting = [&](const std::string& path, std::optional<Sighting>& found) {
      if (!found || !is_joint(parent_of(path))) return;
      FolderReport report{parent_of(path), std::exchange(found, {}), step.time};
      if (const auto left_ns = step.folders_left_ns) report.left = {*left_ns, *left_ns};
      report.has_unended_call = !report.left;
      add(report);
    };
    const auto take_record = [&](const std::string& folder,
                                 std::optional<Source> FolderReport::*field) {
      if (!is_joint(folder)) return;
      FolderReport report{folder};
      report.*field = Source{step.time, key_of_log(history.logs[step.log]), step.offset};
      add(report);
      step.outcome = History::Outcome::failed;
    };
    std::visit(
        [&]<typename Kind>(Kind& record) {
          if constexpr (requires { take_sighting(record.path, record.folder); })
            take_sighting(record.path, record.folder);
          if constexpr (requires { record.to_folder; }) take_sighting(record.to, record.to_folder);
          if constexpr (std::is_same_v<Kind, OldNames>)
            take_record(record.path, &FolderReport::names);
          if constexpr (std::is_same_v<Kind, OldOrder>)
            take_record(record.path, &FolderReport::order);
          if constexpr (std::is_same_v<Kind, BurstStart> || std::is_same_v<Kind, Locked>) {
            const bool is_open =
                std::is_same_v<Kind, Locked> || step.outcome == History::Outcome::unknown;
            if (is_open && is_joint(parent_of(record.path)))
              add({.path = parent_of(record.path), .may_get_copy = true});
          }
          if constexpr (std::is_same_v<Kind, BurstStart> || std::is_same_v<Kind, OldBytes>) {
            step.is_in_joint_folder = history.is_networked && is_joint(parent_of(record.path));
            if (step.is_in_joint_folder)
              add({.path = parent_of(record.path), .may_get_copy = true});
          }
        },
        step.entry);
  }
}

void JointFolders::add(const FolderReport& report) {
  const auto [entry, is_new] = by_path_.try_emplace(report.path, report);
  if (is_new) return;
  FolderReport& merged = entry->second;
  const auto age = [](const FolderReport& each) {
    return std::pair(each.found_time, each.found->changed_ns);
  };
  if (report.found && (!merged.found || age(report) < age(merged))) {
    merged.found = report.found;
    merged.found_time = report.found_time;
  }
  if (!merged.left) merged.left = report.left;
  if (report.left) {
    merged.left->add(report.left->first_ns);
    merged.left->add(report.left->last_ns);
  }
  merged.has_unended_call |= report.has_unended_call;
  merged.may_get_copy |= report.may_get_copy;
  keep_earlier(merged.names, report.names);
  keep_earlier(merged.order, report.order);
}

std::vector<FolderReport> JointFolders::reports() const {
  const auto reports = by_path_ | std::views::values;
  return {reports.begin(), reports.end()};
}

void JointFolders::store(const Journal& journal, std::uint64_t version) const {
  FolderOrders shown_orders;
  shown_orders.add_those_of(journal);
  std::vector<Goal> goals;
  for (const auto& [path, report] : by_path_) {
    const std::optional<Status> now = status_of(path);
    if (!now || is_at_or_under(path, journal.folder())) continue;
    // A time later than the job's last call left is somebody else's, and programs notice a new file
    // by it.
    const bool is_changed_by_others =
        !report.has_unended_call && report.left && now->stamp.modified_ns > report.left->last_ns;
    Goal goal{version,
              {path, report.found && !is_changed_by_others ? *report.found : sighting_of(*now)},
              report.left,
              read_record<OldNames>(journal, report.names),
              read_record<OldOrder>(journal, report.order)};
    if (!goal.order && report.may_get_copy && needs_old_order(path))
      goal.order = shown_orders.order_of(path);
    if (const auto hash = report.found ? std::nullopt : hash_of_names(path); hash && !goal.names)
      goal.names = OldNames{path, *hash};
    goals.push_back(std::move(goal));
  }
  const RemovalBin bin(journal);
  journal.check_fence();
  bin.write(journal.path(list_name), wire::encode(goals), journal.is_synchronous());
}

bool JointFolders::are_stored(const Journal& journal) {
  return look_up(journal.path(list_name)).has_value();
}

void JointFolders::restore(const Journal& journal, std::uint64_t version, Renewals& renewals) {
  for (const Goal& goal : read_list<Goal>(journal.path(list_name))) {
    const std::string& path = goal.time.path;
    if (goal.version != version || !reachable_status_of(path)) continue;
    renewals.after_passing_change(path, goal.time.seen);
    if (goal.left) {
      renewals.on_call_in(path, goal.left->first_ns);
      renewals.on_call_in(path, goal.left->last_ns);
    }
    if (goal.names) renewals.on_hashed(*goal.names);
    if (goal.order) renewals.on_listed(*goal.order);
  }
}

void JointFolders::remove_stored(const Journal& journal, const RemovalBin& bin) {
  const std::string list = journal.path(list_name);
  if (bin.take(Place(list))) return;
  journal.check_fence();
  reverse(Created{list});
}

}  // namespace tocsin::snapshot::files
