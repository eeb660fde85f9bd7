// The files of process images that ranks write straight to the checkpoint folder:
//
//   .tocsin-images/drafts.<job>.<node>/17        being written, for the reservation with ticket 17
//                 /version-200.ranks-128.../5    shard 5 of that version, synced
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
  ImageFiles(const Folder& folder, PrivateFileTable& files) : folder_(folder), files_(files) {}

  [[nodiscard]] static std::string drafts_of(JobId job, NodeId node);

  // Throws unless an image here takes no memory, and all these nodes can read it.
  void check_shared_by(JobId job, const std::vector<NodeId>& nodes) const;

  // Both return an O_PATH descriptor, for a rank to open again. `make_draft` throws if the disk has
  // less than `room_needed` free.
  [[nodiscard]] Descriptor make_draft(const std::string& drafts, std::uint64_t ticket,
                                      std::uint64_t room_needed) const;
  [[nodiscard]] Descriptor find(const ShardKey& key, std::uint64_t size) const;

  struct Contents {
    std::uint64_t size = 0;
    // Supplies them, in order. If it is empty, the rank has written them to the draft.
    Buffer::Producer source;
    // The kernel cannot reclaim a page that the file server has yet to take.
    std::uint64_t unsynced_max = 0;
    std::function<void(std::uint64_t bytes)> on_progress;
  };
  // Makes a draft the image of `key`, which then survives a loss of power. Returns its checksum.
  [[nodiscard]] std::uint64_t seal(const std::string& drafts, std::uint64_t ticket,
                                   const ShardKey& key, const Contents& contents) const;

  // Several nodes may do these at once. Errors are ignored.
  void remove(const std::string& subfolder, std::uint64_t number) const;
  void remove(const ShardKey& key) const;
  // Removes whole subfolders, by their names.
  void remove_if(const std::function<bool(const std::string& subfolder)>& is_useless) const;
  void remove_all() const;

 private:
  [[nodiscard]] std::filesystem::path path_of(const std::string& subfolder) const;
  [[nodiscard]] Descriptor open_subfolder(const OpenFolder& top, const std::string& name) const;
  [[nodiscard]] Descriptor make_subfolder(const OpenFolder& top, const std::string& name) const;

  const Folder& folder_;
  PrivateFileTable& files_;
};

}  // namespace tocsin::store
