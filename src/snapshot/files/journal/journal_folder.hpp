#pragma once

#include <optional>

#include "snapshot/files/file_system.hpp"

namespace tocsin::snapshot::files {

// The folder of a journal. Whoever can put records there can have us overwrite any file, and its
// name may lie where other users can rename. So it is checked once, and from then on is reached
// only through the descriptor that was checked. Its members throw Error.
class JournalFolder {
 public:
  // Empty unless `name` is a folder of this user, closed to others, and the journal that was
  // made under that name.
  [[nodiscard]] static std::optional<JournalFolder> open(std::string name);
  // The same, but makes the journal if nothing, or only an empty folder, has that name.
  [[nodiscard]] static std::optional<JournalFolder> make(std::string name);
  // As `open`, but it need not have its label.
  [[nodiscard]] static std::optional<JournalFolder> open_private(std::string name);

  // A journal's first entry. It repeats the name, so another folder that is given it does not pass.
  [[nodiscard]] std::string label() const;
  // For messages, for records and for other nodes. Nothing is done by this name.
  [[nodiscard]] const std::string& name() const { return name_; }
  // Leads to the folder itself, or to an entry. It means nothing to another process.
  [[nodiscard]] std::string path() const { return path_through(handle_.get()); }
  [[nodiscard]] std::string path(std::string_view entry) const { return join(path(), entry); }
  // Whether the path `place` leads to this very folder now.
  [[nodiscard]] bool is_at(const std::string& place) const;
  // From a path under `name()` to one under `path()`, and back. Other paths stay as they are.
  [[nodiscard]] std::string reach(const std::string& named) const;
  [[nodiscard]] std::string name_of(const std::string& reached) const;

  // Removes what a journal holds, and then the folder if that leaves it empty. Other nodes may be
  // doing the same.
  void remove() const;

 private:
  JournalFolder(std::string name, Descriptor handle)
      : name_(std::move(name)), handle_(std::move(handle)) {}

  [[nodiscard]] bool is_private() const;
  [[nodiscard]] bool is_empty() const;
  [[nodiscard]] bool has_label() const;

  std::string name_;
  Descriptor handle_;
};

// Removes a folder inside a journal with all that is in it, as far as it can.
void remove_folder(const std::string& folder);

}  // namespace tocsin::snapshot::files
