#include "snapshot/tracer/turns.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/known_folders.hpp"
#include "snapshot/files/recording/opened_inodes.hpp"
#include "snapshot/files/room.hpp"
#include "snapshot/tracer/detours.hpp"
#include "snapshot/tracer/stops.hpp"

namespace tocsin::snapshot::files {
namespace {

template <typename... Kinds>
bool is_any_of(const change::Change& change) {
  return (std::holds_alternative<Kinds>(change) || ...);
}

// A change of attributes may decide whether another call is allowed, as `chmod` of a folder does.
bool can_share_turn(const change::Change& change) {
  using namespace change;
  return is_any_of<Open, Create, Remove, Rename>(change);
}

void finish_without_running(pid_t thread, long result, bool stops_again = false) {
  if (const auto registers = registers_of(thread))
    skip_call(thread, *registers, result, stops_again);
}

// For a thread that is stopped before its call.
void repeat_call(pid_t thread) {
  if (const auto call = registers_of(thread))
    skip_call(thread, rewound(*call), static_cast<long>(call->orig_rax));
}

bool is_overlapping_sendfile(const Tracee& call, std::uint64_t target_offset) {
  const auto id_of = [&](std::size_t argument) {
    return cached_status_of(call.descriptor(call.integer(argument))).value_or(Status()).id;
  };
  if (registers_of(call.thread()).value_or(user_regs_struct()).orig_rax != SYS_sendfile ||
      id_of(0) != id_of(1))
    return false;
  const std::uint64_t source_offset = call.argument(2) == 0
                                          ? call.position_of(call.integer(1)).offset
                                          : call.read<std::uint64_t>(call.argument(2)).value_or(0);
  const auto [low, high] = std::minmax(source_offset, target_offset);
  return high - low < call.argument(3);
}

}  // namespace

bool Turns::holds_back(pid_t thread, const user_regs_struct& call) {
  constexpr auto of_names = std::to_array<unsigned long>(
      {SYS_mkdir, SYS_mkdirat, SYS_unlink, SYS_unlinkat, SYS_rename, SYS_renameat, SYS_renameat2});
  const bool opens_anew = call.orig_rax == SYS_openat && (call.rdx & O_CREAT) != 0 &&
                          (call.rdx & (O_TRUNC | O_EXCL)) != 0;
  if (running_count_ == 0 || (!opens_anew && std::ranges::count(of_names, call.orig_rax) == 0))
    return false;
  wait(thread);
  return true;
}

void Turns::on_call(pid_t thread, const Tracee& tracee, WatchedCall::Decoder decode) {
  using namespace change;
  fail_or_hold_on_error(thread, [&] {
    std::optional<Change> change = decode(tracee);
    if (!change) return run_unrecorded(thread, false);
    if (const auto* write = std::get_if<Write>(&*change);
        write != nullptr && reserves(tracee, *write))
      return;
    if (is_any_of<Write, SyncFile, Unprotect>(*change))
      return run_without_lock(thread, std::move(*change));
    const auto* open = std::get_if<Open>(&*change);
    if (open != nullptr && host_.endless_reads.on_open(thread, *open))
      return resume_until_return(thread);
    if (open != nullptr && host_.link_counts.on_open(thread, *open)) return;
    if (open != nullptr) opened_inodes().before_open(thread, open->file);
    // The recorder looks afresh at the file of any other open.
    if (open != nullptr && (open->flags & (O_ACCMODE | O_TRUNC | O_EXCL)) == O_RDONLY &&
        cached_status_of(open->file))
      drop_outdated_name(open->file);
    if (seems_to_reopen(thread, *change)) return reopen(thread, std::get<Open>(*change));
    if (running_count_ > 0) return wait(thread);

    if (handlers_.stands_in_for(*change, thread)) return finish_without_running(thread, 0);
    NameLocks::Claim claim = guess_claim(*change);
    if (claim.journal != nullptr) {
      return gather({thread, tracee, decode, std::move(claim), !can_share_turn(*change),
                     recorder_.journals().is_only_host() ? std::move(change) : std::nullopt});
    }
    // An open that needs no lock changes no name. Other such calls, as fchmod, may need a turn.
    if (!gathered_.empty() && !is_any_of<Open>(*change)) return wait(thread);
    run_without_lock(thread, std::move(*change));
  });
}

// True if the call has been dealt with. Every use of an inherited offset stops.
bool Turns::reserves(const Tracee& tracee, const change::Write& write) const {
  const pid_t thread = tracee.thread();
  if (!write.uses_own_offset || write.size == 0 || host_.reserved.leads(thread) ||
      !recorder_.contents().has_unsaved_bytes(write.file))
    return false;
  const int file = DescriptorSwaps::changed_by(registers_of(thread).value_or(user_regs_struct()));
  const Tracee::Position position = tracee.position_of(file);
  if ((position.flags & O_APPEND) != 0 || (position.flags & O_ACCMODE) == O_RDONLY ||
      host_.offsets.is_inherited(thread, file))
    return false;
  // The kernel passes on a file's own pages, so no copy through a buffer leaves the same bytes.
  if (is_overlapping_sendfile(tracee, position.offset)) {
    recorder_.contents().save_whole(write.file);
    return false;
  }
  using enum ReservedWrites::Start;
  const ReservedWrites::Start start = host_.reserved.begin(thread, write.size, position.offset);
  if (start == substituted) resume_until_return(thread);
  if (start == edited) host_.retry(thread);
  return start != runs_as_it_is;
}

void Turns::fail_or_hold_on_error(pid_t thread, const std::function<void()>& action) {
  try {
    action();
  } catch (const LookupError& error) {
    host_.room_waits.forget(thread);
    host_.swaps.forget(thread);
    finish_without_running(thread, -error.number(), host_.reserved.leads(thread));
  } catch (const JournalUnknown&) {
    awaiting_journal_.push_back(thread);
  }
}

NameLocks::Claim Turns::claim_of(const change::Change& change) {
  const std::optional<LeftFolderCall> left = find_left_folder_call(change);
  if (!left) return recorder_.claim_of(change);
  return {recorder_.journals().journal_for(left->path),
          {left->path},
          left->kind != LeftFolderCall::Kind::reveals};
}

// A claim is found again once it is locked, so the cache will do for it. But a call that is to
// fail, or to run with no lock, gets no second look.
NameLocks::Claim Turns::guess_claim(const change::Change& change) {
  try {
    const CachedLookups guessing;
    if (NameLocks::Claim claim = claim_of(change); claim.journal != nullptr) return claim;
  } catch (const LookupError&) {
    // The file server may know better.
  }
  return claim_of(change);
}

void Turns::gather(Gathered call) {
  const bool is_next = waiting_.empty() || call.thread == admitted_;
  call.is_alone = call.is_alone || call.claim.is_total || contenders_.contains(call.thread);
  const auto is_taken = [this](const std::string& path) { return gathered_paths_.contains(path); };
  const bool fits = gathered_.empty() || (!call.is_alone && !gathered_.front().is_alone &&
                                          call.claim.journal == gathered_.front().claim.journal &&
                                          std::ranges::none_of(call.claim.paths, is_taken));
  if (!is_next || !fits) return wait(call.thread);
  if (gathered_.empty()) first_gathered_at_ = Clock::now();
  contenders_.erase(call.thread);
  gathered_paths_.insert(call.claim.paths.begin(), call.claim.paths.end());
  gathered_.push_back(std::move(call));
}

void Turns::wait(pid_t thread) {
  thread == admitted_ ? waiting_.push_front(thread) : waiting_.push_back(thread);
}

// Decoding a call takes several look-ups, so the threads behind one that has to go on waiting are
// not decoded at all.
void Turns::admit_waiting() {
  while (!waiting_.empty() && running_count_ == 0 && waiting_.front() != admitted_) {
    admitted_ = waiting_.front();
    waiting_.pop_front();
    host_.retry(admitted_);
  }
  admitted_ = 0;
  // A thread that was contending for a total lock may have died, or no longer need it.
  if (gathered_.empty() && running_count_ == 0) host_.attempt(0, [this] { locks_.withdraw(); });
}

void Turns::retry_waiting() {
  for (const pid_t thread : std::exchange(awaiting_journal_, {})) host_.retry(thread);
  is_contending_ = false;
  admit_waiting();
  start();
}

bool Turns::reopens(pid_t thread, const change::Change& change) {
  const auto* open = std::get_if<change::Open>(&change);
  return open != nullptr && !recorder_.journals().is_ignored(open->file) &&
         reopenings_.applies_to(thread, *open);
}

// If only the cache still has the file, the call fails and is made again.
bool Turns::seems_to_reopen(pid_t thread, const change::Change& change) {
  const CachedLookups guessing;
  return reopens(thread, change);
}

void Turns::reopen(pid_t thread, change::Open open) {
  handlers_.before_recording(open, thread);
  open.flags &= ~O_CREAT;
  std::ignore = recorder_.before(open);  // It only checks the fence.
  handlers_.after_recording(open, thread);
  reopenings_.drop_flags(thread);
  resume_until_return(thread);
}

void Turns::perform(pid_t thread, const change::Change& change, const std::function<int()>& call) {
  for (Gathered& each : gathered_) each.change.reset();
  handlers_.before_recording(change, thread);
  const Recorder::Call recorded = recorder_.before(change);
  handlers_.after_recording(change, thread);
  recorder_.commit(std::array{&recorded});
  const std::string disk = recorded.journal != nullptr ? recorded.journal->folder() : "";
  with_room(disk, [&] { checked(call(), "make a moved rank's change on this host's disk"); });
  KnownFolders::forget();
  recorder_.after(recorded, 0);
  recorder_.end_turn();
  if (recorded.journal != nullptr) recorded.journal->sync_outcomes();
}

void Turns::start() {
  while (!gathered_.empty() && gathers_until() <= Clock::now()) start_turn();
}

// This is a database's group commit. To wait for as long as a sync takes at most doubles its cost.
std::optional<Instant> Turns::gathers_until() const {
  if (gathered_.empty() || gathered_.size() >= expected_count_ || gathered_.front().is_alone ||
      !waiting_.empty() || !gathered_.front().claim.journal->is_synchronous())
    return std::nullopt;
  return first_gathered_at_ +
         std::min<Duration>(gathered_.front().claim.journal->commit_time(), 20ms);
}

bool Turns::attempt_for_all(std::span<const pid_t> threads,
                            const std::function<void()>& action) const {
  try {
    action();
    return true;
  } catch (const Error& error) {
    for (const pid_t thread : threads) host_.attempt(thread, [&] { throw Error(error.what()); });
    return false;
  }
}

void Turns::start_turn() {
  const std::vector<Gathered> gathered = std::exchange(gathered_, {});
  expected_count_ = gathered.size();
  std::vector<pid_t> threads(gathered.size());
  std::ranges::transform(gathered, threads.begin(), &Gathered::thread);
  std::vector<NameLocks::Claim> claims(gathered.size());
  std::ranges::transform(gathered, claims.begin(), &Gathered::claim);
  std::vector<bool> are_granted(recorder_.journals().is_only_host() ? claims.size() : 0, true);
  if (are_granted.empty()) attempt_for_all(threads, [&] { are_granted = locks_.try_lock(claims); });
  lookups_of_turn_.emplace(std::exchange(gathered_paths_, {}));

  std::map<pid_t, Recorded> calls;
  for (std::size_t index = 0; index < are_granted.size(); ++index) {
    const Gathered& call = gathered[index];
    const auto add = [&] {
      if (auto recorded = record_gathered(call)) calls.emplace(call.thread, std::move(*recorded));
    };
    if (are_granted[index]) {
      host_.attempt(call.thread, [&] { fail_or_hold_on_error(call.thread, add); });
    } else {
      waiting_.push_front(call.thread);
      // If all have lost, they have probably met one lock on many names, and can stay together.
      if (std::ranges::count(are_granted, true) > 0) contenders_.insert(call.thread);
      is_contending_ = true;
    }
  }
  if (calls.empty() || !run(std::move(calls))) end_turn(threads.front());
}

// Empty if the call has been dealt with in another way.
std::optional<Turns::Recorded> Turns::record_gathered(const Gathered& call) {
  const std::optional<change::Change> change = call.change ? call.change : call.decode(call.tracee);
  if (!change || reopens(call.thread, *change)) {
    change ? reopen(call.thread, std::get<change::Open>(*change)) : resume(call.thread);
    return std::nullopt;
  }
  recorder_.vacancies().before(*change);
  const std::optional<LeftFolderCall> left = find_left_folder_call(*change);
  const bool is_locked = claim_of(*change) == call.claim;
  const bool needs_way = left && left->kind == LeftFolderCall::Kind::needs_way;
  if (is_locked && needs_way) left_folders().make_way(left->path);
  if (!is_locked || needs_way) {
    waiting_.push_front(call.thread);
    return std::nullopt;
  }
  const bool runs_as_it_is = left || reopenings_.has_failed(call.thread);
  Recorded recorded = record(call.thread, *change);
  if (!runs_as_it_is)
    recorded.fenced = FencedCall::plan(*change, recorded.call, call.tracee, recorder_);
  recorded.is_in_turn = true;
  recorded.stand_in = left;
  return recorded;
}

Turns::Recorded Turns::record(pid_t thread, change::Change change) {
  if (auto* write = std::get_if<change::Write>(&change))
    write->pushed_by = host_.offsets.begin_write(thread, write->size);
  reopenings_.forget(thread);
  handlers_.before_recording(change, thread);
  Recorded recorded{recorder_.before(change)};
  recorded.is_in_turn = recorded.call.journal != nullptr;
  recorded.removes = handlers_.after_recording(change, thread);
  recorded.may_need_room = host_.room_waits.on_call(thread, change);
  return recorded;
}

void Turns::run_unrecorded(pid_t thread, bool may_need_room) const {
  may_need_room || host_.swaps.is_in_call(thread) || host_.reserved.leads(thread) ||
          opened_inodes().awaits(thread)
      ? resume_until_return(thread)
      : resume(thread);
}

void Turns::run_without_lock(pid_t thread, change::Change change) {
  Recorded recorded = record(thread, std::move(change));
  if (recorded.call.is_empty()) return run_unrecorded(thread, recorded.may_need_room);
  std::map<pid_t, Recorded> calls;
  calls.emplace(thread, std::move(recorded));
  run(std::move(calls));
}

bool Turns::run(std::map<pid_t, Recorded> calls) {
  std::vector<const Recorder::Call*> records;
  std::vector<pid_t> threads;
  for (const auto& [thread, each] : calls) {
    threads.push_back(thread);
    records.push_back(&each.call);
  }
  if (!attempt_for_all(threads, [&] { recorder_.commit(records); })) return false;

  for (const auto& [thread, each] : calls) {
    if (each.is_in_turn) ++running_count_;
    if (each.call.journal != nullptr) journals_of_turn_.insert(each.call.journal);
  }
  under_way_.merge(calls);
  for (const pid_t thread : threads) run_committed(thread);
  return true;
}

void Turns::run_committed(pid_t thread) {
  Recorded& call = under_way_.at(thread);
  const auto do_own_part = [&] {
    if (call.stand_in) stand_in_for(*call.stand_in, thread);
    if (call.fenced && !call.fenced->start()) call.fenced.reset();
  };
  if (!host_.attempt(thread, do_own_part)) return;
  if (call.fenced && call.fenced->is_outdated()) {
    host_.room_waits.forget(thread);
    lookups_of_turn_.reset();
    if (on_returned(thread, -EEXIST)) repeat_call(thread);
    return;
  }
  if (call.stand_in || (call.fenced && !call.fenced->opens())) {
    host_.room_waits.forget(thread);
    if (on_returned(thread, 0)) finish_without_running(thread, 0);
    return;
  }
  if (call.fenced) reopenings_.drop_flags(thread);
  resume_until_return(thread);
}

bool Turns::on_reopened(pid_t thread) {
  const std::optional<long> result = reopenings_.on_returned(thread);
  if (!result) return false;
  if (const auto call = under_way_.find(thread); call != under_way_.end()) {
    host_.room_waits.forget(thread);
    const auto finish = [&] { call->second.fenced.value().after_open(result >= 0); };
    if (!host_.attempt(thread, finish) || !on_returned(thread, result)) return true;
  }
  resume(thread);
  return true;
}

bool Turns::on_returned(pid_t thread, std::optional<long> result) {
  host_.offsets.end_write(thread);
  const auto returned = under_way_.extract(thread);
  if (!returned) return true;
  const Recorded& each = returned.mapped();
  // A call that was killed may have reached the server without this node's cache knowing.
  if (!result) lookups_of_turn_.reset();
  const bool is_done = host_.attempt(thread, [&] {
    recorder_.after(each.call, result);
    if (each.call.opens && !each.call.found && result >= 0)
      host_.on_created(thread, static_cast<int>(result.value()));
  });
  if (each.removes && each.call.journal != nullptr && result >= 0)
    handlers_.on_removed(*each.removes);
  const bool was_last = each.is_in_turn && --running_count_ == 0;
  return (!was_last || end_turn(thread)) && is_done;
}

bool Turns::end_turn(pid_t thread) {
  KnownFolders::forget();
  lookups_of_turn_.reset();
  recorder_.end_turn();
  const bool is_synced = host_.attempt(thread, [this] {
    for (Journal* journal : std::exchange(journals_of_turn_, {})) journal->sync_outcomes();
  });
  host_.attempt(thread, [this] { locks_.unlock(); });
  expected_count_ += waiting_.size();
  if (!is_contending_) admit_waiting();
  return is_synced;
}

void Turns::on_gone(pid_t thread) {
  reopenings_.forget(thread);
  std::erase(awaiting_journal_, thread);
  std::erase(waiting_, thread);
  contenders_.erase(thread);
  on_returned(thread, std::nullopt);
  const auto is_its = [&](const Gathered& call) { return call.thread == thread; };
  if (std::erase_if(gathered_, is_its) > 0 && gathered_.empty()) {
    gathered_paths_.clear();
    admit_waiting();
  }
}

}  // namespace tocsin::snapshot::files
