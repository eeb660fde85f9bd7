#include "launch/steps/verdict.hpp"

#include <algorithm>
#include <functional>

namespace tocsin::launch {
namespace {

bool has(const std::vector<std::string>& names, const std::string& name) {
  return std::ranges::find(names, name) != names.end();
}

class Judge {
 public:
  Judge(const Arrival& arrival, const StepRecord& own) : arrival_(arrival), own_(own) {}

  [[nodiscard]] bool is_passed(const StepRecord& other) const {
    return std::ranges::any_of(arrival_.callers, [&](const std::string& caller) {
      return has(other.passed_under, caller) && !has(own_.passed_under, caller);
    });
  }

  // A script that has been changed may now come to such a neighbour first.
  [[nodiscard]] bool is_later(const StepRecord& other) const {
    return other.find_seen(arrival_.name) != nullptr &&
           std::ranges::none_of(arrival_.callers, [&](const std::string& caller) {
             return has(other.passed_under, caller) && !has(other.began_under, caller);
           });
  }

  [[nodiscard]] bool is_awaited(const std::string& name, const StepRecord& other) const {
    return other.visit.outcome != Visit::Outcome::done &&
           arrival_.callers.contains(other.visit.script) && !arrival_.running.contains(name) &&
           !is_later(other);
  }

  // A step of another batch job counts too, as in a chain of them, but not of another array task.
  [[nodiscard]] bool comes_before(const std::string& name, const StepRecord& other) const {
    if (is_later(other)) return false;
    if (!other.status) return is_passed(other) && !arrival_.running.contains(name);
    const std::string& task = arrival_.array_task;
    return is_passed(other) || task.empty() || other.array_task.empty() || other.array_task == task;
  }

  [[nodiscard]] bool makes_stale(const std::string& name, const StepRecord& other) const {
    const StepRecord::Seen* seen = own_.find_seen(name);
    if (seen != nullptr && seen->id == other.id) return false;
    if (is_passed(other)) return seen != nullptr || !has_run_beside(other);
    // A batch job that is requeued does not answer for what other jobs have done meanwhile.
    const std::string& job = arrival_.batch_job;
    const bool is_others = has(own_.batch_jobs, job) && !has(other.batch_jobs, job);
    return seen != nullptr && !has_seen_present_id(other) && !is_others;
  }

  [[nodiscard]] bool has_followed(const std::string& name, const StepRecord& other) const {
    const auto has_passed_own = [&](const std::string& caller) {
      return has(own_.passed_under, caller);
    };
    return has_seen_present_id(other) && std::ranges::any_of(other.began_under, has_passed_own) &&
           (other.status == EXIT_SUCCESS || arrival_.saved.contains(name));
  }

 private:
  [[nodiscard]] bool has_seen_present_id(const StepRecord& other) const {
    const StepRecord::Seen* seen = other.find_seen(arrival_.name);
    return seen != nullptr && seen->id == own_.id;
  }

  // One of the two began in an earlier run of the script, which came to the other too.
  [[nodiscard]] bool has_run_beside(const StepRecord& other) const {
    // Release 0.4.0-rc kept no callers, and took such a step's own predecessors for all.
    if (other.began_under.empty()) return own_.began_under.empty();
    const auto began_beside = [&](const StepRecord& first, const StepRecord& second) {
      return std::ranges::any_of(first.began_under, [&](const std::string& caller) {
        return has(second.passed_under, caller) && !arrival_.callers.contains(caller);
      });
    };
    return began_beside(other, own_) || began_beside(own_, other);
  }

  const Arrival& arrival_;
  const StepRecord& own_;
};

}  // namespace

Verdict judge_step(const Arrival& arrival, const StepRecords& records) {
  using enum Verdict::Kind;
  const StepRecord none;
  const StepRecord& own = records.contains(arrival.name) ? records.at(arrival.name) : none;
  const Judge judge(arrival, own);
  const auto neighbours_that = [&](auto test) {
    std::vector<std::string> names;
    for (const auto& [name, other] : records) {
      if (name != arrival.name && test(name, other)) names.push_back(name);
    }
    return names;
  };

  Verdict verdict{.passed =
                      neighbours_that([&](auto&, auto& step) { return judge.is_passed(step); })};
  const auto holds = [&](Verdict::Kind kind, auto test) {
    verdict.kind = kind;
    if (!arrival.is_independent) verdict.causes = neighbours_that(std::bind_front(test, &judge));
    return !verdict.causes.empty();
  };
  if (holds(wait, &Judge::is_awaited)) return verdict;
  const bool is_stale = own.id != 0 && holds(stale, &Judge::makes_stale);
  if (is_stale && (own.status == EXIT_SUCCESS || arrival.saved.contains(arrival.name)))
    return verdict;
  if (is_stale || own.id == 0) {
    verdict.kind = begin;
    for (const std::string& name : neighbours_that(std::bind_front(&Judge::comes_before, &judge)))
      verdict.saw.push_back({name, records.at(name).id});
    return verdict;
  }
  const bool is_over =
      own.status == EXIT_SUCCESS || (own.status && holds(repeat, &Judge::has_followed));
  verdict.kind = is_over ? repeat : resume;
  return verdict;
}

}  // namespace tocsin::launch
