#include "snapshot/files/undo/earlier_results.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/statvfs.h>

#include <algorithm>

namespace tocsin::snapshot::files {
namespace {

constexpr std::string_view asker_prefix = ".for.";

}  // namespace

void EarlierResults::ask_for(NodeId node) const {
  const std::string mark = fmt::format("{}/{}{}", path_, asker_prefix, index_of(node));
  make_private_folder(path_);
  std::ignore = status_of(path_);  // This node's cache may say that it is missing.
  std::ignore = status_of(mark);   // Or that this is still there.
  open_file(mark, O_WRONLY | O_CREAT).reset();
}

void EarlierResults::release(NodeId node) const {
  ::unlink(fmt::format("{}/{}{}", path_, asker_prefix, index_of(node)).c_str());
}

std::vector<NodeId> EarlierResults::askers() const {
  std::vector<NodeId> nodes;
  if (!look_up(path_)) return nodes;
  for (const std::string& mark : Journal::files_in(path_, asker_prefix))
    nodes.push_back(node_at(std::strtoull(&mark[mark.rfind('.') + 1], nullptr, 10)));
  return nodes;
}

// The job will need as much room again for its new results.
void EarlierResults::hold(int file, const Extents& bytes, const KeptFolder::Names& names) try {
  struct statvfs disk {};
  std::uint64_t size = 0;
  for (const Extent run : bytes.runs()) size += size_of(data_in(file, run).runs());
  if (has_failed_ || (::fstatvfs(file, &disk) == 0 && disk.f_blocks != 0 &&
                      disk.f_bavail * disk.f_frsize < 2 * (held_size_ + size)))
    return;
  KeptFolder(journal_, path_).keep_bytes(file, bytes, names, KeptFolder::Reason::result);
  held_size_ += size;
} catch (const Error&) {
  has_failed_ = true;
}

// Several nodes may do this at once. All of them remove the same mark last.
bool EarlierResults::keep() const {
  std::vector<std::string> marks = Journal::files_in(path_, asker_prefix);
  std::ranges::sort(marks, std::greater());
  if (marks.empty()) return false;
  KeptFolder(journal_).take_over(KeptFolder(journal_, path_));
  bool is_last = false;
  for (const std::string& mark : marks) is_last = ::unlink(mark.c_str()) == 0;
  return is_last;
}

void EarlierResults::drop() const {
  for (const std::string& name : list_folder(path_)) {
    if (!name.starts_with(asker_prefix)) ::unlink(join(path_, name).c_str());
  }
}

void EarlierResults::drop_if_released() const {
  if (cached_status_of(path_) && askers().empty()) drop();
}

}  // namespace tocsin::snapshot::files
