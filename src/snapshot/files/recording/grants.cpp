#include "snapshot/files/recording/grants.hpp"

#include <algorithm>

#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {
namespace {

using image::WriteLane;

// Far less than it takes to evict a node, so a rank that wakes after that asks its tracer first.
constexpr std::int64_t lease_ns = 500'000'000;

// Whether a lease with that time left has to be renewed. The clock may have been set back.
bool is_due(std::int64_t left_ns) { return left_ns <= lease_ns / 2 || left_ns > lease_ns; }

WriteLane::Stamp stamp_of(const InodeState& state) { return {state.stamp.size, state.changed_ns}; }

}  // namespace

Grants::Lane* Grants::find_lane(pid_t process, const Journal* journal) {
  const auto found = std::ranges::find_if(
      lanes_, [&](const Lane& lane) { return lane.process == process && lane.journal == journal; });
  return found != lanes_.end() ? &*found : nullptr;
}

bool Grants::has_lane(pid_t process) const {
  return std::ranges::count(lanes_, process, &Lane::process) > 0;
}

void Grants::open_lane(pid_t process, Journal* journal, image::GrantQuery& query) {
  Lane* lane = find_lane(process, journal);
  if (!table_) table_ = LaneFile::make("", sizeof(image::WrittenTable));
  if (!table_) return;
  if (lane == nullptr) {
    const std::size_t number = std::ranges::count(lanes_, journal, &Lane::journal);
    auto file = LaneFile::make(journal != nullptr ? lane_path(journal->log_path(), number) : "",
                               sizeof(WriteLane));
    if (!file) return;
    file->lane().format = WriteLane::current_format;
    lane = &lanes_.emplace_back(Lane{process, journal, ++lane_count_, std::move(file)});
  }
  WriteLane& shared = lane->file->lane();
  log_notes(*lane, shared.noted);
  shared.noted = 0;
  shared.returned = 0;
  shared.logged = 0;
  end_revoked(*lane);
  query.lane = lane->file->address();
  query.table = table_->address();
  query.lane_number = lane->number;
}

void Grants::grant(pid_t process, Journal* journal, int descriptor, const Terms& terms,
                   const std::function<void()>& before_new) {
  Lane* lane = find_lane(process, journal);
  if (lane == nullptr) return;
  WriteLane& shared = lane->file->lane();
  const auto held = std::ranges::find_if(lane->granted, [&](const auto& each) {
    return each.second == terms.file && shared.grants[each.first].descriptor == descriptor;
  });
  std::size_t index = held != lane->granted.end() ? held->first : 0;
  if (held == lane->granted.end()) {
    while (lane->granted.contains(index)) ++index;
    if (index == shared.grants.size()) return;
    before_new();
    const auto [file, is_first] = files_.try_emplace(terms.file);
    if (is_first) file->second.written_index = journal != nullptr ? list_written(terms) : SIZE_MAX;
    file->second.grants.emplace(lane, index);
    lane->granted[index] = terms.file;
    new (&shared.grants[index])
        WriteLane::Grant{.is_for_sole_writer = terms.is_for_sole_writer,
                         .is_local = journal != nullptr && !journal->is_networked(),
                         .trusts_holes = terms.trusts_holes,
                         .descriptor = descriptor,
                         .device = terms.file.device,
                         .inode = terms.file.inode,
                         .born_ns = terms.born_ns,
                         .written_index = file->second.written_index,
                         .known = stamp_of(terms.state)};
  }
  // On a file server each look at the fence is a call.
  const std::int64_t now_ns = wall_clock_ns();
  if (journal == nullptr || is_due(shared.lease_end_ns - now_ns)) {
    if (journal != nullptr) journal->check_fence();
    shared.lease_end_ns = now_ns + lease_ns;
  }
  WriteLane::Grant& grant = shared.grants[index];
  grant.covered_from = terms.covered_from;
  grant.saved = terms.saved;
  grant.is_valid = true;
}

// Returns the list's index.
std::size_t Grants::list_written(const Terms& terms) {
  constexpr int runs_max = 256;  // The rest count as one.
  std::size_t index = 0;
  while (index < is_index_taken_.size() && is_index_taken_[index]) ++index;
  if (index == is_index_taken_.size()) return index;
  is_index_taken_.set(index);
  auto& list = *new (&table_->table()[index]) image::WrittenRanges(terms.holes_from);
  const std::uint64_t end = terms.written->end();
  Extent run;
  for (int count = 1; run.end < end; ++count) {
    run = terms.written->first_from(run.end);
    if (count == runs_max) run.end = end;
    list.add({run.begin, run.end});
  }
  return index;
}

// A grant that is in use keeps its terms. A sole writer then finds another stamp, and asks again.
void Grants::update(const Terms& terms, Extent written) {
  const Granted& file = files_.at(terms.file);
  if (written.begin < written.end && file.written_index < is_index_taken_.size())
    table_->table()[file.written_index].add({written.begin, written.end});
  for (const auto& [lane, index] : file.grants) {
    WriteLane& shared = lane->file->lane();
    WriteLane::Grant& grant = shared.grants[index];
    if (!grant.is_valid.exchange(false)) continue;
    if (shared.busy_with != index + 1) {
      grant.covered_from = terms.covered_from;
      grant.saved = terms.saved;
      grant.known = stamp_of(terms.state);
    }
    grant.is_valid = true;
  }
}

// A stray store of the program's may have changed any number in the lane.
void Grants::log_notes(const Lane& lane, std::uint32_t end) const {
  WriteLane& shared = lane.file->lane();
  const std::uint32_t begin = shared.logged;
  if (lane.journal == nullptr || begin >= end || end > shared.notes.size()) return;
  for_each_noted_write(ByteView(shared.notes).first(end).subspan(begin),
                       [&](const Written& write, std::size_t index) {
                         const auto file = lane.granted.find(index);
                         if (file != lane.granted.end()) handlers_.on_written(file->second, write);
                       });
  lane.journal->writes().flush();
  shared.logged = end;
}

void Grants::end_revoked(Lane& lane) {
  const WriteLane& shared = lane.file->lane();
  const bool is_gone = lane.process == 0;
  for (const auto& [index, file] : std::map(lane.granted)) {
    const WriteLane::Grant& grant = shared.grants[index];
    const bool is_busy = shared.busy_with == index + 1;
    if (!is_gone && (grant.is_valid || is_busy)) continue;
    log_notes(lane, is_gone ? shared.noted : shared.returned);
    lane.granted.erase(index);
    Granted& all = files_.at(file);
    all.grants.erase({&lane, index});
    if (all.grants.empty() && all.written_index < is_index_taken_.size())
      is_index_taken_.reset(all.written_index);
    if (all.grants.empty()) files_.erase(file);
    if (lane.journal == nullptr) continue;
    const bool knows_left = !is_busy && grant.left.stx_mask != 0;
    handlers_.on_ended(
        file, !is_busy && !grant.is_inexact,
        knows_left ? std::optional(inode_state_of(status_from(grant.left))) : std::nullopt);
  }
}

void Grants::collect() {
  const std::int64_t now_ns = wall_clock_ns();
  std::map<Journal*, bool> may_go_on;
  for (Lane& lane : lanes_) {
    WriteLane& shared = lane.file->lane();
    log_notes(lane, shared.returned);
    const std::int64_t left_ns = shared.lease_end_ns - now_ns;
    // Nothing tells when a pipe falls idle, so its rank asks anew after each lease.
    if (lane.journal == nullptr && (left_ns < 0 || left_ns > lease_ns)) {
      for (WriteLane::Grant& grant : shared.grants) grant.is_valid = false;
    }
    end_revoked(lane);
    if (lane.journal == nullptr) continue;
    if (lane.granted.empty() || !is_due(left_ns)) continue;
    if (may_go_on.contains(lane.journal)) continue;
    lane.journal->writes().commit();
    may_go_on[lane.journal] = !lane.journal->is_fenced(lane.journal->writer());
  }
  for (const Lane& lane : lanes_) {
    if (lane.process != 0 && may_go_on[lane.journal])
      lane.file->lane().lease_end_ns = now_ns + lease_ns;
  }
}

void Grants::collect(FileId file) {
  if (!files_.contains(file)) return;
  for (const auto& [lane, index] : files_.at(file).grants)
    log_notes(*lane, lane->file->lane().returned);
}

void Grants::revoke(FileId file) {
  revoke_if(file, [](const WriteLane::Grant&) { return true; });
}

void Grants::revoke() {
  for (Lane& lane : lanes_) {
    for (WriteLane::Grant& grant : lane.file->lane().grants) grant.is_valid = false;
    end_revoked(lane);
  }
}

void Grants::revoke_sole_writers(FileId file, const std::optional<InodeState>& state) {
  revoke_if(file, [&](const WriteLane::Grant& grant) {
    return grant.is_for_sole_writer && (!state || stamp_of(*state) != grant.known);
  });
}

void Grants::revoke_if(FileId file, const std::function<bool(const WriteLane::Grant&)>& ends) {
  if (!files_.contains(file)) return;
  for (const auto& [lane, index] : std::set(files_.at(file).grants)) {
    WriteLane::Grant& grant = lane->file->lane().grants[index];
    if (!ends(grant)) continue;
    grant.is_valid = false;
    end_revoked(*lane);
  }
}

bool Grants::revoke_descriptor(pid_t process, int descriptor) {
  bool have_all_ended = true;
  for (Lane& lane : lanes_) {
    if (lane.process != process) continue;
    WriteLane& shared = lane.file->lane();
    for (WriteLane::Grant& grant : shared.grants) {
      if (grant.descriptor == descriptor) grant.is_valid = false;
    }
    end_revoked(lane);
    for (const auto& [index, file] : lane.granted) {
      if (shared.grants[index].descriptor == descriptor) have_all_ended = false;
    }
  }
  return have_all_ended;
}

std::set<int> Grants::descriptors_of(pid_t thread) const {
  std::set<int> descriptors;
  const pid_t process = is_empty() ? 0 : process_of(thread);
  for (const Lane& lane : lanes_) {
    if (lane.process != process) continue;
    for (const auto& [index, file] : lane.granted)
      descriptors.insert(lane.file->lane().grants[index].descriptor);
  }
  return descriptors;
}

void Grants::on_process_gone(pid_t process) {
  for (Lane& lane : lanes_) {
    if (lane.process != process) continue;
    lane.process = 0;
    lane.file->lane().lease_end_ns = 0;  // After a vfork, its parent still has the lane mapped.
    end_revoked(lane);
  }
}

void Grants::end_version() {
  revoke();
  for (const Lane& lane : lanes_) on_process_gone(lane.process);
  lanes_.clear();
}

bool Grants::is_lane(FileId file) const {
  return std::ranges::any_of(lanes_, [&](const Lane& lane) { return lane.file->id() == file; });
}

}  // namespace tocsin::snapshot::files
