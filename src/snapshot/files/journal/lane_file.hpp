// The memory behind a lane (image/write_lane.hpp). On a local disk it is a file beside the write
// log, so its notes outlive every process of the node. On a file server, and where a store into a
// mapping may need room, it is only memory, and the tracer's next visit makes the notes last.
#pragma once

#include <memory>

#include "base/mapping.hpp"
#include "snapshot/files/journal/records.hpp"
#include "snapshot/image/write_lane.hpp"

namespace tocsin::snapshot::files {

class LaneFile {
 public:
  // For a lane, or for the node's table. Null if there is no room for it. It is at `path` if that
  // file system will do.
  [[nodiscard]] static std::unique_ptr<LaneFile> make(std::string path, std::size_t size);
  LaneFile(const LaneFile&) = delete;
  ~LaneFile();  // Removes the file.

  [[nodiscard]] image::WriteLane& lane() const {
    return *reinterpret_cast<image::WriteLane*>(memory_.bytes().data());
  }
  [[nodiscard]] image::WrittenTable& table() const {
    return *reinterpret_cast<image::WrittenTable*>(memory_.bytes().data());
  }
  // How a rank can open it.
  [[nodiscard]] image::GrantQuery::SharedFile address() const;
  [[nodiscard]] FileId id() const { return id_; }

 private:
  LaneFile() = default;

  std::string path_;
  Descriptor file_;
  FileId id_;
  Mapping memory_;
};

// Of the lanes that belong with an undo log, numbered from zero.
[[nodiscard]] std::string lane_path(const std::string& undo_log, std::size_t number);

// Turns a lane's notes into records, and gives each with its grant's index. A run of short writes
// that have landed one after another becomes one record.
void for_each_noted_write(ByteView notes,
                          const std::function<void(const Written&, std::size_t grant)>& visit);

// The writes in the lanes that a lost tracer has left beside `undo_log`. Throws Error.
[[nodiscard]] std::vector<Written> read_left_lanes(const std::string& undo_log);

}  // namespace tocsin::snapshot::files
