#include "launch/steps/step.hpp"

#include <fmt/format.h>
#include <sodium.h>

#include <csignal>
#include <filesystem>
#include <random>

#include "agent/signals.hpp"
#include "base/mark_file.hpp"
#include "launch/checkpoint_folder.hpp"
#include "launch/messages.hpp"
#include "launch/slurm_controller.hpp"
#include "launch/steps/arguments.hpp"
#include "launch/steps/callers.hpp"
#include "launch/steps/left_files.hpp"
#include "launch/steps/verdict.hpp"
#include "snapshot/files/journal/releases.hpp"

namespace tocsin::launch {
namespace {

namespace fs = std::filesystem;
using Outcome = Visit::Outcome;

void add(std::vector<std::string>& names, const std::string& name) {
  if (!name.empty() && std::ranges::count(names, name) == 0) names.push_back(name);
}

std::uint64_t draw_id() {
  std::random_device source;
  return std::uniform_int_distribution<std::uint64_t>(1)(source);
}

// Empty unless standard input is a file.
std::string path_of_input() {
  std::error_code ignored;
  return fs::is_regular_file("/dev/stdin", ignored) ? fs::canonical("/dev/stdin", ignored) : "";
}

// Whether the program has succeeded or failed by itself, so that the script may go on.
bool has_ended(const Ending& ending) {
  constexpr std::array stops{agent::saved_status, agent::fenced_status, 128 + SIGHUP, 128 + SIGINT,
                             128 + SIGTERM};
  return !ending.is_machines_fault && std::ranges::count(stops, ending.status) == 0;
}

// Throws if the folder is another job's.
bool check_if_finished(RunOptions& options, bool compares_input = true) {
  options.inherited = identify_inherited(options);
  if (compares_input) compare_with_recorded_input(options, recorded_input(options));
  if (!compares_input) options.inherited.input = options.inherited.input_start = std::nullopt;
  return has_finished(options);
}

// The nodes have noted the run's end for `tocsin await`, but before these writes.
void note_end_after(const Delivery& delivery, const std::string& working_folder) {
  if (!delivery.writes().empty()) snapshot::files::note_end(working_folder, true);
}

Ending go_on_with_plain_run(RunOptions& options, const JobStarter& starter) {
  const std::string working_folder = real_working_folder(options);
  const bool is_finished = check_if_finished(options);
  if (is_finished) starter.confirm_finish(options);
  Delivery delivery(options, {});
  if (is_finished) {
    std::ignore = delivery.repeat();
    note_end_after(delivery, working_folder);
    const bool skips = options.skips_if_finished.value_or(false);
    if (!skips || delivery.may_print_notice()) say(describe_finish(options));
    return {skips ? EXIT_SUCCESS : EXIT_FAILURE};
  }
  delivery.begin(options);
  Ending ending = starter.run(options);
  ending.status = delivery.end(ending.status, ending.status == EXIT_SUCCESS);
  if (ending.status == EXIT_SUCCESS && !options.output_folder.empty())
    snapshot::files::note_end(working_folder, true);
  return ending;
}

class StepVisit {
 public:
  StepVisit(RunOptions& options, const JobStarter& starter)
      : options_(options),
        starter_(starter),
        path_(options.job.protect->folder),
        name_(path_.filename()),
        working_folder_(real_working_folder(options)),
        host_(options.host_index.value_or(0)),
        records_(read_step_records(path_.parent_path(), host_)) {}

  Ending run() {
    const Arrival arrival = describe_arrival();
    verdict_ = judge_step(arrival, records_);
    if (verdict_.kind == Verdict::Kind::wait) return wait();
    make_checkpoint_folder(path_);
    check_owner_of_checkpoint_folder(path_);
    folder_ = OwnFolder::open(path_ / ".");
    if (!folder_) throw_system_error("open " + path_.string());
    if (!folder_->has(agent::finished_mark)) await_vacant_folder(folder_->get(), path_);
    arrive(arrival);

    const bool is_finished = check_if_finished(options_, recall_first_command());
    add(own_.batch_jobs, arrival.batch_job);
    if (is_finished) starter_.confirm_finish(options_);
    const OtherUses uses = other_uses();
    Delivery delivery(options_, uses);
    LeftFiles files(*folder_, options_, records_, own_);
    if (is_finished || (verdict_.kind == Verdict::Kind::repeat && own_.status != EXIT_SUCCESS)) {
      files.put_back(uses);
      return repeat(delivery);
    }
    // The finished run is another case's, which the job is about to say.
    if (folder_->has(agent::finished_mark)) return starter_.run(options_);
    if (has_saved_anything(options_)) files.put_back(uses);
    return execute(delivery, files);
  }

 private:
  [[nodiscard]] Arrival describe_arrival() const {
    Arrival arrival{.name = name_,
                    .batch_job = variable("SLURM_JOB_ID"),
                    .array_task = variable("SLURM_ARRAY_TASK_ID"),
                    .is_independent = options_.skips_if_finished.value_or(false)};
    for (const pid_t caller : own_callers()) arrival.callers.insert(name_of_caller(caller));
    for (const auto& [name, other] : records_) {
      if (other.visit.outcome != Outcome::done && is_caller_alive(other.visit.visitor) &&
          !arrival.callers.contains(other.visit.visitor))
        arrival.running.insert(name);
      // With a folder on each host, the launcher's may hold only the step's record.
      const fs::path folder = path_.parent_path() / name;
      if (other.status != EXIT_SUCCESS && other.id != 0 &&
          (!has_record_of_run(folder) || newest_checkpoint_in(folder) != 0))
        arrival.saved.insert(name);
    }
    return arrival;
  }

  [[nodiscard]] Ending wait() const {
    const std::string& cause = verdict_.causes.front();
    const bool was_refused = records_.at(cause).visit.outcome == Outcome::refused;
    say(fmt::format(
        "the step in {} is not run, since {} comes before it and {}\n  {} If this step does not "
        "need that one, add `--if-finished skip`.",
        path_.string(), cause, was_refused ? "could not go on" : "has stopped",
        was_refused ? "Mend that, and run the script again." : "Run the script again."));
    return {was_refused ? EXIT_FAILURE : agent::saved_status};
  }

  void arrive(const Arrival& arrival) {
    own_ = records_[name_];
    if (verdict_.kind == Verdict::Kind::begin) {
      own_.id = own_.status == EXIT_SUCCESS ? draw_id() : 0;
      own_.saw = verdict_.saw;
      own_.began_under = {arrival.callers.begin(), arrival.callers.end()};
      own_.array_task = arrival.array_task;
      own_.input = path_of_input();
      if (own_.began_ns == 0) own_.began_ns = wall_clock_ns() - clock_slack_ns;
    }
    for (const std::string& caller : arrival.callers) add(own_.passed_under, caller);
    const pid_t script = own_script();
    own_.visit = {name_of_caller(::getpid()), script != 0 ? name_of_caller(script) : ""};
    if (verdict_.kind != Verdict::Kind::stale) return save(Outcome::refused);

    // It stays stale in later runs, which may not tell the order.
    for (const std::string& cause : verdict_.causes) {
      std::erase_if(own_.saw, [&](const StepRecord::Seen& seen) { return seen.name == cause; });
      own_.saw.push_back({cause, 0});
    }
    save(Outcome::refused);
    throw Error(fmt::format(
        "the step in {} had {} before {} last ran, so its results may be stale\n  To run it again, "
        "remove its folder and those of the later steps. To keep them, add `--if-finished skip`.",
        path_.string(), own_.status ? "finished" : "begun", verdict_.causes.front()));
  }

  [[nodiscard]] bool is_later(const std::string& name, const StepRecord& other) const {
    const StepRecord::Seen* seen = other.find_seen(name_);
    return name != name_ && seen != nullptr && seen->id == own_.id;
  }

  // Takes the words that the step began with, if the script's own files explain the difference.
  // Returns false if they explain another standard input, which a finished step does not need.
  bool recall_first_command() {
    Span span{own_.began_ns, own_.left_ns};
    for (const auto& [name, other] : records_) {
      if (is_later(name, other)) span.last_ns = std::max(span.last_ns, other.left_ns);
    }
    std::vector<std::string>& command = options_.job.command;
    if (options_.job.app_contexts.empty() && !has_record_of_run(path_)) {
      own_.command = describe_command(command, working_folder_);
    } else if (options_.job.app_contexts.empty() &&
               differs_only_by_wildcards(own_.command, command, working_folder_, span)) {
      options_.words.resize(options_.words.size() - command.size());
      command.clear();
      for (const StepRecord::Argument& argument : own_.command) command.push_back(argument.word);
      options_.words.insert(options_.words.end(), command.begin(), command.end());
    }
    return verdict_.kind != Verdict::Kind::repeat || own_.input.empty() ||
           own_.input != path_of_input() || !is_explained(own_.input, span);
  }

  // The shell empties a later step's `>` before that step can note it.
  [[nodiscard]] bool is_explained(const std::string& path, Span span) const {
    return was_written_within(path, span) ||
           (other_uses().changed_to.contains(path) && FileState::glance_at(path).digest.size == 0);
  }

  [[nodiscard]] OtherUses other_uses() const {
    OtherUses uses;
    for (const std::string& name : verdict_.passed) {
      const StepRecord& other = records_.at(name);
      for (const auto& [path, offset] : other.visit.writes) {
        std::uint64_t& first = uses.written_from.try_emplace(path, offset).first->second;
        first = std::min(first, offset);
      }
    }
    for (const auto& [name, other] : records_) {
      const auto folder =
          is_later(name, other) ? open_step_folder(path_.parent_path() / name) : std::nullopt;
      if (!folder) continue;
      uses.changed_to.merge(changes_by_step(*folder, host_));
      for (const auto& [path, is_emptied] : other.captured) {
        if (is_emptied) uses.changed_to.emplace(path, Digest{});
      }
    }
    return uses;
  }

  Ending repeat(Delivery& delivery) {
    const int own_status = own_.status.value_or(EXIT_SUCCESS);
    const int status = delivery.repeat();
    if (own_status == EXIT_SUCCESS && !options_.skips_if_finished.value_or(true)) {
      say(describe_finish(options_));
      save(Outcome::done);
      return {EXIT_FAILURE};
    }
    if (delivery.may_print_notice()) {
      say(own_status == EXIT_SUCCESS
              ? fmt::format("the step in {} has already finished", path_.string())
              : fmt::format("the step in {} has failed with {}, and the script has gone on to {}\n"
                            "  To try it again, remove the folders of the later steps.",
                            path_.string(), own_status, verdict_.causes.front()));
    }
    note_end_after(delivery, working_folder_);
    leave(delivery, Outcome::done);
    return {own_status != EXIT_SUCCESS ? own_status : status};
  }

  Ending execute(Delivery& delivery, LeftFiles& files) {
    delivery.begin(options_);
    own_.id = draw_id();
    own_.status.reset();
    own_.left_ns = INT64_MAX;
    own_.captured = delivery.captured();
    options_.inherited.watched_files = files.begin();
    own_.visit.writes = delivery.writes();
    save(Outcome::stopped);

    const bool resumes = newest_checkpoint_in(path_) != 0;
    const std::vector<std::string> earlier_transcripts = folder_->names(agent::transcript_prefix);
    Ending ending;
    try {
      ending = starter_.run(options_);
    } catch (const Error&) {
      // A step that cannot start has failed, as a command that is not found has.
      const bool is_refused =
          newest_checkpoint_in(path_) != 0 || folder_->has(agent::finished_mark);
      if (!is_refused) own_.status = EXIT_FAILURE;
      save(is_refused ? Outcome::refused : Outcome::done);
      throw;
    }
    if (resumes && ending.status == EXIT_FAILURE && has_let_nothing_run(earlier_transcripts)) {
      save(Outcome::refused);
      return ending;
    }
    const bool is_over = has_ended(ending);
    if (!is_over && ending.status != agent::saved_status) return ending;
    if (is_over) own_.status = ending.status;
    save(is_over ? Outcome::refused : Outcome::stopped);
    files.end();
    ending.status = delivery.end(ending.status, is_over);
    if (own_.status == EXIT_SUCCESS) snapshot::files::note_end(working_folder_, true);
    // A step that cannot be saved runs on after a SIGTERM, which the script must still obey.
    if (ending.status == EXIT_SUCCESS && agent::has_had_sigterm())
      ending.status = agent::saved_status;
    leave(delivery, ending.status != agent::saved_status ? Outcome::done : Outcome::stopped);
    return ending;
  }

  // A resume that the nodes refuse is no failure of the program's, and so starts no fallback.
  [[nodiscard]] bool has_let_nothing_run(
      const std::vector<std::string>& earlier_transcripts) const {
    std::vector<std::string> names = folder_->names(agent::transcript_prefix);
    std::erase_if(names,
                  [&](auto& name) { return std::ranges::count(earlier_transcripts, name) > 0; });
    return !names.empty() && std::ranges::all_of(names, [this](const std::string& name) {
      return folder_->read(name).value_or(MappedText()).text() == agent::transcript_magic;
    });
  }

  void leave(const Delivery& delivery, Outcome outcome) {
    own_.visit.writes = delivery.writes();
    // A pipe's reader may have opened its file only by now, or may have gone by now.
    for (const StepRecord::Captured& file : delivery.captured()) {
      if (std::ranges::count(own_.captured, file.path, &StepRecord::Captured::path) == 0)
        own_.captured.push_back(file);
    }
    // The shell has emptied these, even if this visit has written nothing there.
    for (const auto& [path, is_emptied] : own_.captured) {
      if (is_emptied) own_.visit.writes.push_back({path, UINT64_MAX});
    }
    own_.left_ns = wall_clock_ns();
    save(outcome);
  }

  void save(Outcome outcome) {
    own_.visit.outcome = outcome;
    folder_->store(name_of_step_record(host_), own_);
  }

  // Files get their times from a coarse clock.
  static constexpr std::int64_t clock_slack_ns = 10'000'000;

  RunOptions& options_;
  const JobStarter& starter_;
  fs::path path_;
  std::string name_;
  std::string working_folder_;
  std::uint32_t host_;
  StepRecords records_;
  Verdict verdict_;
  std::optional<OwnFolder> folder_;
  StepRecord own_;
};

}  // namespace

Ending go_on_with_run(RunOptions options, const JobStarter& starter) {
  take_blocks_from(describe_recorded_run(options), options.job);
  return options.is_step && !options.joins ? StepVisit(options, starter).run()
                                           : go_on_with_plain_run(options, starter);
}

void keep_transcript(const RunOptions& options, std::size_t node, agent::OutputForwarder& output) {
  if (!options.requeues) return;
  output.keep_transcript(
      {options.checkpoint_folder->get(),
       fmt::format("{}{}.{:x}", agent::transcript_prefix, node, randombytes_random()),
       options.job.outage_timeout,
       watch_for_changes(options.job.protect->checked_folder, options.inherited.watched_files)});
}

}  // namespace tocsin::launch
