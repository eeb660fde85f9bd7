#include "launch/remote/unheard.hpp"

#include <unistd.h>

#include "agent/protect_settings.hpp"
#include "base/mark_file.hpp"

namespace tocsin::launch {
namespace {

constexpr std::string_view unsent_prefix = ".tocsin-unsent-output.";

}  // namespace

void forget_unheard(const std::string& folder) {
  if (has_ended_unheard(folder)) std::ignore = remove_mark(folder, agent::ended_mark);
  for (const std::string& writer : read_notes(folder, unsent_prefix))
    note_unsent_output(folder, writer, false);
}

bool has_ended_unheard(const std::string& folder) {
  return ::access((folder + '/' + agent::ended_mark).c_str(), F_OK) == 0;
}

void note_unsent_output(const std::string& folder, const std::string& writer, bool is_unsent) {
  std::ignore = is_unsent ? leave_note(folder, unsent_prefix, writer)
                          : remove_mark(folder, name_of_note(unsent_prefix, writer));
}

bool has_unsent_output(const std::string& folder) {
  return !read_notes(folder, unsent_prefix).empty();
}

}  // namespace tocsin::launch
