#include "launch/remote/time_limit_watch.hpp"

#include <algorithm>

#include "base/pipe.hpp"
#include "launch/slurm.hpp"
#include "launch/slurm_controller.hpp"

namespace tocsin::launch {
namespace {

// Slurm's limits are whole minutes, so a smaller difference is only an answer's delay.
constexpr Duration tolerance = 30s;

// ProxySet reaps the process. Returns no descriptor if it cannot be started.
Descriptor start_squeue() try {
  const std::string command = script_for_slurm(squeue_command("%L"));
  Pipe answer = make_pipe();
  if (checked(::fork(), "start squeue") != 0) return std::move(answer.reading);
  ::dup2(answer.writing.get(), STDOUT_FILENO);
  ::execl("/bin/sh", "sh", "-c", command.c_str(), nullptr);
  ::_exit(127);
} catch (const Error&) {
  return {};
}

}  // namespace

TimeLeft TimeLimitWatch::time_left() const {
  if (!end_) return {};
  return {static_cast<std::uint32_t>(std::max(*end_ - Clock::now(), Duration()) / 1s)};
}

void TimeLimitWatch::plan_question() {
  timer_.start(interval_of_questions(end_ ? std::optional(*end_ - Clock::now()) : std::nullopt));
}

void TimeLimitWatch::ask() {
  plan_question();
  if (squeue_ && !squeue_->has_ended()) return;
  Descriptor output = start_squeue();
  if (!output) return;
  answer_.clear();
  asked_ = Clock::now();
  squeue_.emplace(proxies_.loop(), std::move(output), [this](std::string_view text) {
    answer_ += text;
    if (answer_.ends_with('\n')) on_answer(field_in(answer_));
  });
}

void TimeLimitWatch::on_answer(const std::string& answer) {
  if (Clock::now() - asked_ >= tolerance) return;
  std::optional<Instant> end;
  if (const std::optional<std::uint32_t> seconds = parse_time_left(answer)) {
    end = Clock::now() + *seconds * 1s;
  } else if (answer != "UNLIMITED") {
    return;
  }
  if (end && end_ ? std::chrono::abs(*end - *end_) < tolerance : end == end_) return;
  end_ = end;
  proxies_.send(time_left());
  plan_question();
}

}  // namespace tocsin::launch
