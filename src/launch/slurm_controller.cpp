#include "launch/slurm_controller.hpp"

#include <fmt/format.h>
#include <sys/wait.h>

#include <algorithm>
#include <cstdio>
#include <regex>
#include <sstream>
#include <thread>

namespace tocsin::launch {
namespace {

constexpr int not_found_status = 127;  // Of a shell.

// The rest of the first line that begins with `start`.
std::optional<std::string> line_after(const std::string& start, const std::string& text) {
  std::istringstream lines(text);
  for (std::string line; std::getline(lines, line);) {
    if (line.starts_with(start)) return line.substr(start.size());
  }
  return std::nullopt;
}

std::optional<std::string> ask_once(const std::string& command) {
  // NOLINTNEXTLINE(cert-env33-c): the commands hold nothing of the user's but a job's id.
  std::FILE* output = ::popen(script_for_slurm(command).c_str(), "re");
  if (output == nullptr) return std::nullopt;
  std::string text;
  for (int letter = 0; (letter = std::fgetc(output)) != EOF;) text += static_cast<char>(letter);
  const int status = ::pclose(output);
  if (WEXITSTATUS(status) == not_found_status || text.find("Invalid job id") != text.npos)
    return status == 0 ? text : "";
  if (status != 0) return std::nullopt;
  // A warning begins with the command's name.
  return std::regex_replace(text, std::regex("(^|\n)(s(queue|info|control): [^\n]*\n)+"), "$1");
}

}  // namespace

std::string variable(const std::string& name) {
  const char* value = std::getenv(name.c_str());
  return value != nullptr ? value : "";
}

std::string script_for_slurm(const std::string& command) {
  return "unset $(env | grep -oE '^S(QUEUE|INFO|CONTROL)_[A-Z_]*'); "
         "LC_ALL=C SLURM_TIME_FORMAT=%s </dev/null 2>&1 " +
         command;
}

std::optional<std::string> ask_slurm(const std::string& command, int tries_max) {
  std::optional<std::string> answer = ask_once(command);
  for (int tries = 1; !answer && tries < tries_max; ++tries) {
    std::this_thread::sleep_for(std::min(tries, 5) * 1s);
    answer = ask_once(command);
  }
  return answer;
}

// `std::system` would ignore a SIGINT that comes meanwhile.
bool tell_slurm(const std::string& command) {
  FILE* input = ::popen(command.c_str(), "we");  // NOLINT(cert-env33-c): it holds only a job's id.
  return input != nullptr && ::pclose(input) == 0;
}

// One task of an array has the id of the whole array, so each line begins with its own.
std::string squeue_command(std::string_view field, const std::string& suffix) {
  return fmt::format(R"(squeue --all --noheader --format='%A {}' --jobs="$SLURM_JOB_ID{}")", field,
                     suffix);
}

std::string field_in(const std::string& answer, const std::string& suffix) {
  return line_after(variable("SLURM_JOB_ID" + suffix) + ' ', answer).value_or("");
}

Duration interval_of_questions(std::optional<Duration> time_left) {
  return time_left ? std::clamp<Duration>(*time_left / 20, 3s, 1min) : 1min;
}

SlurmJob::SlurmJob(int tries_max) : line_("JobId=" + variable("SLURM_JOB_ID") + ' ') {
  const auto answer = ask_slurm(R"(scontrol --oneliner show job "$SLURM_JOB_ID")", tries_max);
  const std::optional<std::string> fields = line_after(line_, answer.value_or(""));
  is_known_ = fields.has_value();
  is_absent_ = answer && !fields;
  line_ += fields.value_or(
      fmt::format("ArrayJobId={} ArrayTaskId={} UserId= JobState=RUNNING Restarts={}",
                  variable("SLURM_ARRAY_JOB_ID"), variable("SLURM_ARRAY_TASK_ID"),
                  variable("SLURM_RESTART_COUNT")));
}

// The job's name comes before most fields, and its comment and command after them.
std::string SlurmJob::field(const std::string& name) const {
  const std::string fields = line_.substr(std::min(line_.find(" UserId="), line_.size()));
  std::smatch found;
  return std::regex_search(fields, found, std::regex(" " + name + "=(\\S*)")) ? found.str(1) : "";
}

long SlurmJob::number(const std::string& name) const {
  return std::strtol(field(name).c_str(), nullptr, 10);
}

std::string SlurmJob::name() const {
  std::smatch found;
  std::regex_search(line_, found,
                    std::regex(R"(^JobId=(\d+)(?: ArrayJobId=(\d+) ArrayTaskId=(\d+))?)"));
  return found[2].matched ? found.str(2) + "_" + found.str(3) : found.str(1);
}

}  // namespace tocsin::launch
