// The reverse of each kind of record. Each does nothing if its change never happened, or has just
// been undone, so the step at which an undo was interrupted can be repeated. They throw Error.
#pragma once

#include "snapshot/files/journal/records.hpp"

namespace tocsin::snapshot::files {

// Opens the regular file at `path` for writing, even if its mode forbids that. Empty if
// it is a program that is running.
[[nodiscard]] Descriptor open_to_undo(const std::string& path);

// These two act on a descriptor, so that they can be fenced like any other write.
void reverse(const BurstStart& record, int file);
void reverse(const OldBytes& record, int file);

void reverse(const OldAttributes& record);
void reverse(const OldExtendedAttribute& record);
void reverse(const Created& record);
void reverse(const Removed& record);
void reverse(const Renamed& record);

// Copies the regular file at `path` to a place beside it, and returns the copy's path. Bytes beyond
// the first `size` may be left out.
[[nodiscard]] std::string make_copy(const std::string& path, std::uint64_t size);

}  // namespace tocsin::snapshot::files
