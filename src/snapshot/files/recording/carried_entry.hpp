// Reads one carried entry from a disk, and makes it again on another. Other users can make names in
// /tmp, so all of this goes through Place, and adopts nothing of theirs. The functions throw Error.
#pragma once

#include <functional>
#include <span>

#include "snapshot/files/recording/node_record.hpp"

namespace tocsin::snapshot::files {

// Leaves out the role, the journal, and the place of the contents in a shard.
[[nodiscard]] CarriedEntry describe_entry(const std::string& path, const Status& status);

// Empty if none of them is a regular file.
[[nodiscard]] std::optional<std::uint64_t> size_of_shard(std::span<const CarriedEntry> entries);
// Copies the regular files to the shard, and notes their checksums.
void fill_shard(std::span<CarriedEntry> entries, int shard);
// Returns a descriptor to read it by. Throws if it is damaged.
[[nodiscard]] Descriptor check_shard(std::span<const CarriedEntry> entries, int shard);

// Throws if `found`, which has the entry's name, is another user's.
void check_owner(const CarriedEntry& entry, const Status& found);
// The same, and returns whether it has the entry's type and contents.
[[nodiscard]] bool can_stand_for(const CarriedEntry& entry, const Status& found);
// Of a readable file's bytes, or a link's text.
[[nodiscard]] std::uint64_t checksum_at(const std::string& path, const Status& status);

// False if the name is taken. A folder stays private and writable until `restore_traits`.
[[nodiscard]] bool make_entry(const CarriedEntry& entry, int shard);
// Sets the owner, group, access lists, mode and time. If the group or a list cannot be set, the
// mode lets in only the owner.
void restore_traits(const CarriedEntry& entry);
// For a folder that stays as another node needs it: takes away the rights that the entry lacks.
void narrow_rights(const CarriedEntry& entry);

// Runs `action`, which adds or removes the name `path`, even if the folder is read-only. The folder
// keeps its mode and time, if it is the user's.
void change_name_unseen(const std::string& path, const std::function<void()>& action);

}  // namespace tocsin::snapshot::files
