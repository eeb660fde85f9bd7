#include "launch/remote/unheard.hpp"

#include <unistd.h>

#include <algorithm>

#include "agent/job/preemption_note.hpp"
#include "agent/protect_settings.hpp"
#include "base/mark_file.hpp"

namespace tocsin::launch {
namespace {

constexpr const char* unsent_prefix = ".tocsin-unsent-output.";

}  // namespace

void forget_unheard(const std::string& folder) {
  for (const char* prefix : {agent::ended_prefix, agent::preempted_prefix, unsent_prefix}) {
    for (const std::string& note : read_notes(folder, prefix))
      std::ignore = remove_mark(folder, name_of_note(prefix, note));
  }
}

bool has_ended_unheard(const std::string& folder, JobId job) {
  const std::string name = name_of_note(agent::ended_prefix, agent::name_in_notes(job));
  return ::access((folder + '/' + name).c_str(), F_OK) == 0;
}

bool has_seen_preemption(const std::string& folder, JobId job) {
  return std::ranges::count(read_notes(folder, agent::preempted_prefix),
                            agent::name_in_notes(job)) > 0;
}

void note_unsent_output(const std::string& folder, JobId job, const std::string& login,
                        bool is_unsent) {
  const std::string note = agent::name_in_notes(job) + ' ' + login;
  std::ignore = is_unsent ? leave_note(folder, unsent_prefix, note)
                          : remove_mark(folder, name_of_note(unsent_prefix, note));
}

bool has_unsent_output(const std::string& folder, const std::vector<JobId>& jobs) {
  return std::ranges::any_of(read_notes(folder, unsent_prefix), [&](const std::string& note) {
    return std::ranges::count(jobs, note.substr(0, note.find(' ')), agent::name_in_notes) > 0;
  });
}

}  // namespace tocsin::launch
