#include "snapshot/files/recording/residents.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <ranges>

#include "snapshot/files/journal/names.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::uint64_t list_size_max = 1 << 20;

std::optional<Disks> read_list(const std::string& path) {
  const Descriptor file(open_undelegated(path, O_RDONLY));
  struct stat status {};
  if (::fstat(file.get(), &status) != 0) return std::nullopt;
  const std::uint64_t size = std::min<std::uint64_t>(status.st_size, list_size_max);
  return wire::decode<Disks>(read_at(file.get(), 0, size, path));
}

}  // namespace

// A full disk must not stop the job here, so the list may be missing or short.
Residents::Residents(const Journal& home, JobId job, NodeId host)
    : home_(home), job_(job), begun_here_{host} {
  const Bytes list = wire::encode(disks_);
  const Descriptor file(::open(list_of(host).c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::ignore = ::write(file.get(), list.data(), list.size());
}

std::string Residents::list_of(NodeId host) const {
  return home_.path("disks." + writer_name(job_, host));
}

// A logical node has the id of the host on which it was to begin.
NodeRecord Residents::first_record_of(NodeId node) const {
  if (const std::optional<Disks> listed = disks_of(node)) return {node, *listed};
  if (const SurveySummary* told = summary_of(node)) return {node, told->disks};
  return {node, begun_here_.contains(node) ? disks_ : disks_.of_unknown_host(index_of(node))};
}

const SurveySummary* Residents::summary_of(NodeId host) const {
  const auto found = summaries_.find(host);
  return found != summaries_.end() ? &found->second : nullptr;
}

// A list never changes once it is whole. Otherwise each host would read all at every checkpoint.
const Disks* Residents::listed_in(const std::string& list) const {
  auto found = lists_.find(list);
  if (found != lists_.end()) return &found->second;
  std::optional<Disks> disks = read_list(list);
  return disks ? &lists_.emplace(list, std::move(*disks)).first->second : nullptr;
}

std::optional<Disks> Residents::disks_of(NodeId host) const {
  const Disks* disks = listed_in(list_of(host));
  return disks != nullptr ? std::optional(*disks) : std::nullopt;
}

std::size_t Residents::read_lists() const {
  for (const std::string& list : Journal::files_in(home_.path(), "disks."))
    std::ignore = listed_in(list);
  return lists_.size();
}

// On separate machines, the first list of another host settles it.
bool Residents::is_disk_per_host(const std::string& path) const {
  const auto differs = [&](const std::string& list) {
    const Disks* disks = listed_in(list);
    return disks != nullptr && disks->differ_at(path, disks_);
  };
  return disks_.is_local(path) &&
         (std::ranges::any_of(lists_ | std::views::keys, differs) ||
          std::ranges::any_of(Journal::files_in(home_.path(), "disks."), differs));
}

void Residents::reset(std::span<const NodeRecord> records) {
  first_disks_.clear();
  has_guests_ = false;
  for (const NodeRecord& record : records) {
    first_disks_[record.node] = record.first_disks;
    has_guests_ |= record.first_disks.differ_anywhere(disks_);
  }
}

}  // namespace tocsin::snapshot::files
