// The files of process images that ranks write straight to the checkpoint folder:
//
//   .tocsin-images/drafts.<job>.<node>/17        being written, for the reservation with ticket 17
//                 /version-200.ranks-128.../5    shard 5 of that version, synced
//                                          /5.copy   of a still segment, made by a flush
//
// A file gets its second name only once it is whole, and never changes after that. These functions
// run on the disk thread. They block, and throw Error.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "store/disk/folder.hpp"

namespace tocsin::store {

class ImageFiles {
 public:
  using StopRequest = std::function<bool()>;
  // The fault is the file's, so no other host would do better.
  struct LostImage : Error {
    using Error::Error;
  };

  ImageFiles(const Folder& folder, PrivateFileTable& files) : folder_(folder), files_(files) {}

  [[nodiscard]] static std::string drafts_of(JobId job, NodeId node);

  // Throws unless an image here takes no memory, and all these nodes can read it.
  void check_shared_by(JobId job, const std::vector<NodeId>& nodes) const;

  // Both return an O_PATH descriptor, for a rank to open again.
  [[nodiscard]] Descriptor make_draft(const std::string& drafts, std::uint64_t ticket) const;
  // To `recheck` is to prefer the version's own copy, and to read it. Throws LostImage or Error.
  [[nodiscard]] Descriptor find(const ShardKey& key, const Digest& digest, bool recheck,
                                const StopRequest& stop_requested) const;
  // Makes a draft that is the file of an older version's shard.
  void link_draft(const std::string& drafts, std::uint64_t ticket, const ShardInfo& kept) const;

  // Syncs the `size` bytes that a rank has written to a draft, and returns their checksum. Of an
  // image it reads only the units that the rank has not hashed, since ranks may be waiting.
  [[nodiscard]] Digest seal(const std::string& drafts, std::uint64_t ticket, std::uint64_t size,
                            bool is_image, const StopRequest& stop_requested) const;
  // Makes a draft the file of `key`. It survives a loss of power once `sync_names` has returned.
  void name_draft(const std::string& drafts, std::uint64_t ticket, const ShardKey& key) const;
  void sync_names(const Version& version) const;
  // Whether that version would lose the shard with the file of `key`, since it has no copy of it.
  [[nodiscard]] bool depends_on(const Version& version, const ShardKey& key) const;
  // Reads a shard back. If it `copies`, it writes a copy that only its version has, which needs
  // `sync_names` too.
  void read_back(const std::string& drafts, const ShardInfo& info, bool copies,
                 const StopRequest& stop_requested) const;

  // Several nodes may do these at once. Errors are ignored.
  void remove(const std::string& subfolder, const std::string& name) const;
  void remove(const ShardKey& key) const;
  // Removes whole subfolders, by their names.
  void remove_if(const std::function<bool(const std::string& subfolder)>& is_useless) const;
  void remove_all() const;

 private:
  [[nodiscard]] std::filesystem::path path_of(const std::string& subfolder) const;
  [[nodiscard]] Descriptor open_subfolder(const OpenFolder& top, const std::string& name) const;
  [[nodiscard]] Descriptor make_subfolder(const OpenFolder& top, const std::string& name) const;
  [[nodiscard]] Descriptor open_shard(const OpenFolder& top, const ShardKey& key,
                                      std::uint64_t size, bool is_copy) const;
  [[nodiscard]] Descriptor open_either(const OpenFolder& top, const ShardKey& key,
                                       std::uint64_t size, bool prefers_copy) const;
  // Returns the checksum. Each piece is also written to `target`, unless that is -1.
  std::uint64_t read_through(int file, std::uint64_t size, const std::filesystem::path& path,
                             int target, const StopRequest& stop_requested) const;

  const Folder& folder_;
  PrivateFileTable& files_;
};

}  // namespace tocsin::store
