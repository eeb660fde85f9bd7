// Checkpoints on disk. Each flush has a folder of its own:
//
//   version-200.ranks-128.<stamp>.<begun>.<job>/part-17     node 17's shards and parity
//                                              /base-17     only from 0.3.0 (part_delta.hpp)
//                                              /committed   empty; made once enough are synced
//                                              /written-20  empty; how many had been by then
//                                              /late-7      empty; part 7 was not among those
//                                              /salvaged    empty; see salvage.hpp
//                                              /claim-*     empty; see room_check.hpp
//   .tocsin-start.<begun>/node-17, written-20               empty; see `start_of_run`
//   .tocsin-branch.<next>.<restored>                        empty; see checkpoints/history.hpp
//
// A node writes what it holds and reads any part that it can see, so it never needs to know whether
// the file system is shared. Other users may be able to rename or make things on the way to a
// part, so it is reached through descriptors, and used only if it is this user's. These functions
// block, and throw Error.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "store/disk/part_delta.hpp"
#include "store/disk/private_file_table.hpp"
#include "store/memory/holdings.hpp"

namespace tocsin::store {

[[nodiscard]] std::string name_of(const Flush& flush);
[[nodiscard]] std::string name_of(const Branch& branch);
[[nodiscard]] std::optional<Flush> parse_flush_name(std::string_view name);

// Only those of versions, and not the start of a run.
[[nodiscard]] std::vector<Flush> flushes_in(int folder);
// Whether that one has been committed or salvaged. Any other is unfinished.
[[nodiscard]] bool has_final_record(int folder, const Flush& flush);

enum class FolderUse { read, write, remove };
struct OpenFolder {
  Descriptor handle;  // Empty if there is no such folder.
  uid_t user = 0;     // The owner of the files that we make there. A file server may map our id.
};
// Makes the folder if it is to be written to.
[[nodiscard]] OpenFolder open_folder(const std::filesystem::path& path, FolderUse use);

// In these four, `path` is for messages. `open_file` looks up only its last name, in `folder`.
[[nodiscard]] Descriptor open_file(int folder, const std::filesystem::path& path, int flags);
void sync_if_possible(int file, const std::filesystem::path& path);
void sync_folder(int handle, const std::filesystem::path& path);
// Whether no other user can write to `file`, which is in `folder`. Throws if it is not `user`'s.
[[nodiscard]] bool is_private(const Descriptor& file, const Descriptor& folder, uid_t user,
                              const std::filesystem::path& path);

class Folder {
 public:
  // Called whenever the file system has done a step of bounded size, with the bytes that it moved.
  using ProgressHandler = std::function<void(std::uint64_t bytes)>;
  // Called for each operation, in place of `open_folder`.
  using Opener = std::function<OpenFolder(FolderUse)>;

  Folder(
      std::filesystem::path path, PrivateFileTable& files,
      ProgressHandler on_progress = [](std::uint64_t) {}, Opener opener = {})
      : path_(std::move(path)),
        files_(files),
        on_progress_(std::move(on_progress)),
        opener_(std::move(opener)) {}

  // When these return, what they wrote survives a loss of power.
  void write(const Flush& flush, const Seat& seat, const std::vector<Shard>& shards,
             const std::function<bool()>& stop_requested) const;
  void record_commit(const checkpoints::PartCount& parts) const;
  // For a disk that has no part of that flush. If every disk that has one is lost, this still shows
  // that the rest hold too few to supersede it.
  void record_count(const checkpoints::PartCount& parts) const;
  // Throws unless the part that node `seat` wrote is still there. It is not if the user has removed
  // the folder meanwhile, and a slower node has made it again for its own part.
  void require_part(const Flush& flush, NodeId seat) const;
  // For a flush that this job has not written, and that may just have been copied here.
  void sync_part(const Flush& flush, NodeId seat) const;
  void record_salvage(const Flush& flush) const;
  // An evicted node can take part in no flush, so this adds its part beside that of `self`.
  void record_start(const Flush& start, NodeId self, const View& view) const;
  void record_history(const History& history) const;

  // Several nodes may do these at once. Errors are ignored.
  void remove(const Flush& flush) const;
  void remove_if(const std::function<bool(const FoundFlush&)>& is_useless) const;
  void remove_left_overs(const Watermarks& known, const Flush& previous = {}) const;

  struct Contents {
    std::vector<FoundFlush> flushes;
    std::vector<Branch> branches;
    std::string older_format;  // The path of a checkpoint that this version of Tocsin cannot read.
  };
  [[nodiscard]] Contents list() const;
  // What is here of one flush. Throws Error.
  [[nodiscard]] FoundFlush examine(const Flush& flush) const;
  // Fills `bytes` from that seat's part.
  void read_at(const Flush& flush, NodeId seat, std::uint64_t offset, std::span<std::byte> bytes,
               PartFile which = PartFile::part) const;
  [[nodiscard]] std::filesystem::path path_of(const Flush& flush, NodeId seat,
                                              PartFile which = PartFile::part) const;

  [[nodiscard]] const std::filesystem::path& path() const { return path_; }
  [[nodiscard]] OpenFolder open(FolderUse use) const;
  void note_progress(std::uint64_t bytes = 0) const { on_progress_(bytes); }

 private:
  [[nodiscard]] Descriptor open_to_change(const OpenFolder& folder, const Flush& flush) const;
  [[nodiscard]] Descriptor make_to_change(const OpenFolder& folder, const Flush& flush) const;
  void write_pieces(int folder, const std::filesystem::path& path, const Seat& seat,
                    const std::vector<ByteView>& pieces,
                    const std::function<bool()>& stop_requested) const;
  [[nodiscard]] std::filesystem::path path_of(const Flush& flush) const;

  std::filesystem::path path_;
  PrivateFileTable& files_;  // Every regular file is opened there.
  ProgressHandler on_progress_;
  Opener opener_;
};

}  // namespace tocsin::store
