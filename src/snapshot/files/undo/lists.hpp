// What an undo leaves in a journal for the processes that run afterwards.
#pragma once

#include <fcntl.h>
#include <fmt/format.h>

#include <cstdio>

#include "snapshot/files/journal/journal.hpp"

namespace tocsin::snapshot::files {

// Empty if there is none, or it is torn. Throws Error.
template <typename Item>
[[nodiscard]] std::vector<Item> read_list(const std::string& list) {
  const std::optional<Status> status = status_of(list);
  if (!status) return {};
  const Bytes bytes = read_at(open_file(list, O_RDONLY).get(), 0, status->stamp.size, list);
  return wire::decode<std::vector<Item>>(bytes).value_or(std::vector<Item>());
}

// Replaces the list by what `edit` makes of it. A full disk must not stop an undo, so this may do
// nothing.
template <typename Item>
void edit_list(const Journal& journal, const std::string& list, const auto& edit) {
  const std::string draft = fmt::format("{}.{}", list, journal.writer());
  try {
    std::vector<Item> items = read_list<Item>(list);
    edit(items);
    const Descriptor file = open_file(draft, O_WRONLY | O_CREAT | O_TRUNC);
    write_at(file.get(), 0, wire::encode(items), draft);
    if (journal.is_synchronous()) sync_file(file.get(), draft);
    ::rename(draft.c_str(), list.c_str());
  } catch (const Error&) {
    ::unlink(draft.c_str());
  }
}

}  // namespace tocsin::snapshot::files
