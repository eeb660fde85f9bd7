// Opens an image's files again, and gives them their old numbers.
#pragma once

#include <map>
#include <vector>

#include "snapshot/image/description.hpp"
#include "snapshot/image/old_pids.hpp"

namespace tocsin::image {

// For a named file that its process was started with.
[[nodiscard]] bool is_heir(const Description& image, const OpenFile& file);
// Whether that descriptor of this process can stand in for `file`.
[[nodiscard]] bool has_access_for(int inherited, const OpenFile& file);

// Adds `member` under the number that `interest` has, which may be in use for another file.
void add_to_epoll_set(int set, int member, const OpenFile::Interest& interest);

// Until install(), nothing that the process has open is disturbed. A file gets its own number at
// once if that is free, so a restore needs few more descriptors than the saved process had.
class DescriptorTable {
 public:
  DescriptorTable(const Description& image, int image_file, std::span<const NewPid> relatives = {});

  // A duplicate that survives install(), and whose number the image does not use.
  [[nodiscard]] int keep(int descriptor);
  // Whether more can be kept, with numbers to spare for the rest of the restore.
  [[nodiscard]] bool has_room() const;
  // The number that the next open gets, after install().
  [[nodiscard]] int lowest_unused() const;

  // Takes `descriptor` for the image's of that `number`, which is then not opened.
  void adopt(int number, int descriptor);

  // These throw Error if a file cannot be opened. The table keeps what the first returns.
  [[nodiscard]] int open_one(const OpenFile& file);
  void open_all();

  // Closes all that was not kept, and moves the image's descriptors into place. It does not
  // allocate.
  void install();

 private:
  [[nodiscard]] int duplicate_aside(int descriptor) const;
  bool move_into_place(std::int64_t number, int descriptor);
  void hold(std::int64_t number, int descriptor, std::string_view action);
  void open(const OpenFile& file);
  void open_named(const OpenFile& file);
  void open_unlinked(const OpenFile& file);
  void open_pair(const OpenFile& file);
  void open_timer(const OpenFile& file);
  void open_process(const OpenFile& file);
  void open_watches(const OpenFile& file);
  void register_interests(const OpenFile& file) const;

  const Description& image_;
  int image_file_;
  std::span<const NewPid> relatives_;
  std::map<std::int64_t, int> held_;  // For each of the image's numbers, the present one.
  std::vector<int> kept_;
  std::vector<int> endless_;  // The numbers of /dev/urandom and its like. See long_reads.hpp.
};

}  // namespace tocsin::image
