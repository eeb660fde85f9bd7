// An undo has to take away a folder that the job has made. But a process that works in a removed
// folder can make no file there, and another task of an array may well have gone into it. So such a
// folder is *set aside*: it gets a name beside its own that the job does not see, and the job's
// next mkdir of its own name brings it back.
#pragma once

#include <sys/types.h>

#include <string>
#include <string_view>

namespace tocsin::snapshot::files {

// Starts the name of the link by which a journal remembers such a folder.
inline constexpr std::string_view aside_note_prefix = "aside.";

[[nodiscard]] bool is_set_aside(std::string_view name);

// It does nothing if it cannot. `journal` is the path of the one that is being undone.
void set_aside(const std::string& folder, const std::string& journal);
// In place of a mkdir of `folder`, which is vacant. False if the call has to run after all.
[[nodiscard]] bool bring_back(const std::string& folder, mode_t mode);
// Before `folder` is removed. It leaves those in which somebody has put something. Throws Error.
void remove_set_aside_in(const std::string& folder);
// For a job that ends, and may not have made the folder of that note again. One in which somebody
// has put something gets its name back, with a number if that is taken. Any other is removed.
void settle_set_aside(const std::string& note);

}  // namespace tocsin::snapshot::files
