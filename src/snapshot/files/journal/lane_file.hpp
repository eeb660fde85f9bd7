// The memory behind a lane (image/write_lane.hpp). On a local disk it is a file beside the write
// log, so its notes outlive every process of the node. On a file server, and where a store into a
// mapping may need room, it is only memory, and the tracer's next visit makes the notes last.
#pragma once

#include <memory>

#include "snapshot/files/journal/records.hpp"
#include "snapshot/image/write_lane.hpp"

namespace tocsin::snapshot::files {

class LaneFile {
 public:
  // Null if there is no room for it. The lane is at `path` if that file system will do.
  [[nodiscard]] static std::unique_ptr<LaneFile> make(std::string path);
  // The same for the node's table, which is only ever in memory.
  [[nodiscard]] static std::unique_ptr<LaneFile> make_table();
  LaneFile(const LaneFile&) = delete;
  ~LaneFile();  // Removes the file.

  [[nodiscard]] image::WriteLane& lane() const { return *static_cast<image::WriteLane*>(memory_); }
  [[nodiscard]] image::WrittenTable& table() const {
    return *static_cast<image::WrittenTable*>(memory_);
  }
  // How a rank can open it.
  [[nodiscard]] image::GrantQuery::SharedFile address() const;
  [[nodiscard]] FileId id() const { return id_; }

 private:
  LaneFile() = default;
  [[nodiscard]] bool map(std::size_t size);

  std::string path_;
  Descriptor file_;
  FileId id_;
  void* memory_ = nullptr;
  std::size_t size_ = 0;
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
