#include "agent/job/failure_attribution.hpp"

#include <fmt/format.h>

#include <csignal>

#include "agent/job/wording.hpp"
#include "agent/output/sinks.hpp"

namespace tocsin::agent {
namespace {

std::string ranks_in_words(const std::vector<protocol::Placement::Block>& blocks) {
  std::vector<std::string> ranges;
  ranges.reserve(blocks.size());
  for (const auto& [node, host, first, count] : blocks) {
    ranges.push_back(count == 1 ? std::to_string(first)
                                : fmt::format("{} to {}", first, first + count - 1));
  }
  const bool is_one = blocks.size() == 1 && blocks.front().count == 1;
  return fmt::format("with {} {}", is_one ? "rank" : "ranks", fmt::join(ranges, " and "));
}

// The first two fields let the digest that says most win.
struct InputReport {
  BigEndian shortness{};
  bool may_go_on = false;
  InputDigest digest;
  static auto fields(auto& self) { return std::tie(self.shortness, self.may_go_on, self.digest); }
};

}  // namespace

void FailureAttribution::on_exit_record(const ExitRecord& record) {
  ledger_.on_exit_record(record);
  const ExitRecord::Kind kind = record.kind();
  seen_here_.set(StatusFlag::succeeded,
                 kind == ExitRecord::Kind::succeeded && !record.has_departed);
  if (kind == ExitRecord::Kind::succeeded) return;
  seen_here_.set(StatusFlag::struck, record.was_killed());

  const std::string who = placement_.rank_of(record.process) ? fmt::format("rank {}", *record.rank)
                          : record.rank ? fmt::format("the replacement for rank {}", *record.rank)
                                        : "a spawned process";
  const FailureReport report =
      make_report(record.time_ns, of_program(record.job_status()),
                  fmt::format("{} (pid {} on {}) {}, {} into the run", who, record.pid,
                              context_.name_of(record.process.node), record.cause(),
                              in_words(Clock::now() - context_.started)));
  local_ends_.emplace(record.process, report);
  if (kind == ExitRecord::Kind::died) publish(key_of(Topic::first_death), report);
  if (kind == ExitRecord::Kind::exited_nonzero) publish(key_of(Topic::bad_exit), report);
  report_blamed_death();
}

void FailureAttribution::on_handles_errors() { publish(key_of(Topic::handles_errors), {}); }

void FailureAttribution::on_flushed(const FlushReply& reply) {
  if (reply.error == 0) return;
  const Explanation why{static_cast<std::uint8_t>(reply.error == EPIPE ? 128 + SIGPIPE : 1),
                        fmt::format("some output of {} was lost, since {}",
                                    context_.describe(context_.settings.self), in_words(reply))};
  // The checkpoint on disk is older than the loss, so a job that resumes from it prints that again.
  if (has_checkpoint_folder(context_.settings)) return stop(why);
  publish(key_of(Topic::lost_output), make_report(wall_clock_ns(), why.status, why.text));
}

void FailureAttribution::on_input(const InputDigest& given) {
  if (!given.extends(job_input_)) return;
  job_input_ = given;
  const InputReport report{big_endian(~given.length), !given.is_whole, given};
  context_.node.announce({key_of(Topic::input), wire::encode(report)});
}

void FailureAttribution::on_missing_input() {
  stop({1, fmt::format("rank 0 needs more of its standard input than {} has\n"
                       "The launcher was lost, or this host was given other input, or it was too "
                       "long to keep. Have the program open a file instead.",
                       context_.describe(context_.settings.self))});
}

void FailureAttribution::on_leftover_killed(const std::string& name) {
  const std::string text = fmt::format(
      "{}, which a rank on {} left running, was killed since it did not end within "
      "--outage-timeout\nIts work may be unfinished. Have the script `wait` for it, or kill it.",
      name, context_.describe(context_.settings.self));
  publish(key_of(Topic::bad_exit), make_report(wall_clock_ns(), 1, text));
}

void FailureAttribution::abort(const board::Abort& request) {
  FailureReport report =
      make_report(wall_clock_ns(), of_program(request.status), request.reason.substr(0, 4096));
  report.victim = request.victim;
  report.has_grace = request.has_grace;
  publish(key_of(Topic::abort), report);
  report_blamed_death();
}

void FailureAttribution::abort_for_good(const board::Abort& request) {
  seen_here_.set(StatusFlag::incurable, context_.settings.protect.has_value());
  abort(request);
}

void FailureAttribution::interrupt() { publish(key_of(Topic::interruption), {}); }

void FailureAttribution::interrupt(const Explanation& why) {
  publish(key_of(Topic::first_death), make_report(wall_clock_ns(), why.status, why.text));
  interrupt();
}

void FailureAttribution::stop(const Explanation& why) {
  FailureReport report = make_report(wall_clock_ns(), why.status, why.text);
  report.is_beyond_hosts = why.is_beyond_hosts;
  publish(key_of(Topic::stop), report);
}

bool FailureAttribution::may_hosts_cure_stop() const {
  const FailureReport* stop = known(Topic::stop);
  return stop == nullptr || !stop->is_beyond_hosts;
}

void FailureAttribution::on_announced(const protocol::Announcement& announcement) {
  const Topic topic = topic_of(announcement);
  if (topic == Topic::told_of_death || topic == Topic::residents) {
    return ledger_.on_announced(announcement);
  }
  if (topic == Topic::input) {
    const auto report = wire::decode<InputReport>(announcement.payload);
    if (report && report->digest.extends(job_input_)) job_input_ = report->digest;
    return;
  }
  // protocol::Node reports only a payload that beats the previous one, so the latest is the winner.
  if (auto report = wire::decode<FailureReport>(announcement.payload)) {
    if (announcement.key == key_of(Topic::first_death) &&
        report->origin != context_.settings.self && !heard_of_death_at_) {
      heard_of_death_at_ = big_endian(wall_clock_ns());
    }
    announced_.insert_or_assign(announcement.key, std::move(*report));
    report_blamed_death();
  }
}

void FailureAttribution::on_eviction(const protocol::Eviction& eviction) {
  ledger_.on_eviction(eviction.node);
  const auto blocks = placement_.blocks_on(eviction.node);
  const std::string held = !blocks.empty()                         ? ranks_in_words(blocks)
                           : ledger_.any_process_on(eviction.node) ? "with spawned processes"
                                                                   : "a spare";
  const std::string text =
      fmt::format("node {} ({}, {}) was evicted because {}, {} into the run",
                  index_of(eviction.node), context_.name_of(eviction.node), held,
                  in_words(eviction.cause), in_words(Clock::now() - context_.started));
  evictions_.emplace(eviction.node, make_report(wall_clock_ns(), 1, text));
}

void FailureAttribution::blame_untold_death(ProcessId victim) {
  untold_death_ = victim;
  report_blamed_death();
}

StatusFlags FailureAttribution::status_flags() const {
  const FailureReport* abort = known(Topic::abort);
  StatusFlags flags = seen_here_;
  flags.set(StatusFlag::stopped, known(Topic::stop) != nullptr);
  flags.set(StatusFlag::aborted, abort != nullptr);
  flags.set(StatusFlag::handles_errors, known(Topic::handles_errors) != nullptr);
  flags.set(StatusFlag::exited_nonzero,
            known(Topic::bad_exit) != nullptr || known(Topic::lost_output) != nullptr);
  flags.set(StatusFlag::died, first_death() != nullptr || (abort != nullptr && abort->victim));
  flags.set(StatusFlag::struck, first_eviction() != nullptr);
  flags.set(StatusFlag::interrupted,
            known(Topic::interruption) != nullptr ||
                (context_.settings.protect && flags.has(StatusFlag::died)));
  return flags;
}

bool FailureAttribution::is_stopped_by_sigterm() const {
  const FailureReport* stop = known(Topic::stop);
  return stop != nullptr && stop->status == 128 + SIGTERM;
}

bool FailureAttribution::has_abort_with_grace() const {
  const FailureReport* abort = known(Topic::abort);
  return abort != nullptr && abort->has_grace && known(Topic::stop) == nullptr;
}

std::optional<NodeId> FailureAttribution::abort_origin() const {
  const FailureReport* abort_report = known(Topic::stop);
  if (abort_report == nullptr) abort_report = known(Topic::abort);
  return abort_report != nullptr ? std::optional(abort_report->origin) : std::nullopt;
}

std::optional<FailureAttribution::Explanation> FailureAttribution::explanation(
    StatusFlags flags) const {
  const auto plain_text = [](const FailureReport* report) -> std::optional<Explanation> {
    if (report == nullptr) return std::nullopt;
    return Explanation{report->status, report->text};
  };
  if (flags.has(StatusFlag::stopped)) return plain_text(known(Topic::stop));

  if (flags.has(StatusFlag::aborted)) {
    const FailureReport* abort = known(Topic::abort);
    if (abort == nullptr) return std::nullopt;
    if (!abort->victim) return Explanation{abort->status, "the job stopped because " + abort->text};
    const FailureReport* death = death_of(*abort->victim);
    if (death == nullptr) return std::nullopt;
    return Explanation{death->status, death->text + "\n  The job stopped because " + abort->text};
  }

  if (untold_death_) {
    const FailureReport* death = death_of(*untold_death_);
    if (death == nullptr) return std::nullopt;
    return Explanation{
        death->status,
        death->text + "\n  No survivor was told of that, so the program's work may be unfinished."};
  }

  const FailureReport* bad_exit = known(Topic::bad_exit);
  if (flags.crashed()) {
    const FailureReport* death = first_death();
    const bool exit_came_first =
        death != nullptr && bad_exit != nullptr && bad_exit->time < death->time;
    if (exit_came_first) return plain_text(bad_exit);
    if (!flags.has(StatusFlag::handles_errors) || !flags.has(StatusFlag::exited_nonzero))
      return plain_text(death);
    // The program dealt with the death, so the failure is what it went on to report.
    if (bad_exit == nullptr) bad_exit = known(Topic::lost_output);
    if (death == nullptr || bad_exit == nullptr) return std::nullopt;
    return Explanation{bad_exit->status,
                       death->text + "\n  The program went on, and then " + bad_exit->text};
  }
  if (!flags.has(StatusFlag::exited_nonzero)) return Explanation{};
  return plain_text(bad_exit != nullptr ? bad_exit : known(Topic::lost_output));
}

std::string FailureAttribution::crash() const {
  const FailureReport* abort = known(Topic::abort);
  const FailureReport* death =
      abort != nullptr && abort->victim ? death_of(*abort->victim) : nullptr;
  // A protected job is rolled back for the fault, and not for a survivor's exit that it led to.
  if (context_.settings.protect && abort != nullptr) death = first_eviction();
  if (death == nullptr) death = first_death();
  return death != nullptr ? death->text : "a process of the job died";
}

protocol::AnnouncementKey FailureAttribution::key_of(Topic topic, ProcessId subject) const {
  const bool outlasts_attempt =
      topic == Topic::stop || topic == Topic::lost_output || topic == Topic::input;
  subject.attempt = outlasts_attempt ? 0 : attempt_;
  return key_for(topic, subject);
}

// PETSc, for one, fails with the status that has a batch script run the job again.
std::uint8_t FailureAttribution::of_program(int status) const {
  const bool looks_saved = status == saved_status && has_checkpoint_folder(context_.settings);
  return looks_saved ? 1 : static_cast<std::uint8_t>(status);
}

FailureAttribution::FailureReport FailureAttribution::make_report(std::int64_t time_ns,
                                                                  std::uint8_t status,
                                                                  std::string text) const {
  return {big_endian(time_ns), context_.settings.self, status, std::move(text)};
}

void FailureAttribution::publish(protocol::AnnouncementKey key, const FailureReport& report) {
  // A report that is already known is earlier, or nearly so, and replacing it is not worth a flood.
  // The exception is this node's own report: processes may be reaped out of order, and times from
  // one clock can be compared exactly. So is the first death, which gives the job's status, and
  // whose report waits for a process that may take long to exit. But hosts' clocks differ, and a
  // death after another host's report has arrived is certainly the later.
  const auto [held, is_new] = announced_.emplace(key, report);
  const bool came_first =
      report.time < held->second.time && (held->second.origin == report.origin ||
                                          (key == key_of(Topic::first_death) &&
                                           report.time < heard_of_death_at_.value_or(BigEndian{})));
  if (!is_new && !came_first) return;
  held->second = report;
  context_.node.announce({key, wire::encode(report)});
}

void FailureAttribution::report_blamed_death() {
  const FailureReport* abort = known(Topic::abort);
  const std::optional<ProcessId> victim = abort != nullptr ? abort->victim : untold_death_;
  if (!victim) return;
  const auto end = local_ends_.find(*victim);
  if (end != local_ends_.end()) publish(key_of(Topic::blamed_death, end->first), end->second);
}

const FailureAttribution::FailureReport* FailureAttribution::known(Topic topic,
                                                                   ProcessId subject) const {
  const auto found = announced_.find(key_of(topic, subject));
  return found != announced_.end() ? &found->second : nullptr;
}

const FailureAttribution::FailureReport* FailureAttribution::death_of(ProcessId victim) const {
  if (const FailureReport* blamed_death = known(Topic::blamed_death, victim)) return blamed_death;
  const auto eviction = evictions_.find(victim.node);
  return eviction != evictions_.end() ? &eviction->second : nullptr;
}

const FailureAttribution::FailureReport* FailureAttribution::first_death() const {
  const FailureReport* death = known(Topic::first_death);
  const FailureReport* eviction = first_eviction();
  return death == nullptr || (eviction != nullptr && eviction->time < death->time) ? eviction
                                                                                   : death;
}

const FailureAttribution::FailureReport* FailureAttribution::first_eviction() const {
  const FailureReport* first = nullptr;
  for (const auto& [node, eviction] : evictions_) {
    if (!ledger_.any_process_on(node)) continue;
    if (first == nullptr || eviction.time < first->time) first = &eviction;
  }
  return first;
}

}  // namespace tocsin::agent
