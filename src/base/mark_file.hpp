// Small files that say something by being in a folder. Several hosts may leave the same at once.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace tocsin {

// Makes an empty file in `folder`, unless it exists. Returns whether it will outlast a power loss.
[[nodiscard]] bool leave_mark(const std::string& folder, const std::string& name);
// Returns whether its absence will.
[[nodiscard]] bool remove_mark(const std::string& folder, const std::string& name);
// What a file of the user's own holds, or nothing.
[[nodiscard]] std::string read_mark(const std::string& folder, const std::string& name);

// Like `leave_mark`, for a file that holds `text`. Its name is `prefix` and the text's checksum.
[[nodiscard]] bool leave_note(const std::string& folder, std::string_view prefix,
                              const std::string& text);
[[nodiscard]] std::string name_of_note(std::string_view prefix, const std::string& text);
// The texts of those whose names begin with `prefix`, but for any that a crash has left unfinished.
[[nodiscard]] std::vector<std::string> read_notes(const std::string& folder,
                                                  std::string_view prefix);

// Makes a file that holds `text`, unless one has that name. It appears whole, and of several who
// try at once only one succeeds. Returns zero for that one, EEXIST for the others, or another
// errno.
[[nodiscard]] int publish_file(const std::string& folder, const std::string& name,
                               const std::string& text);

// Scratch file systems are purged of files that have not been touched for some days. This touches
// the file if it is over an hour old, and tells how it found it.
enum class Age { young, old, gone };
Age keep_young(const std::string& path);

}  // namespace tocsin
