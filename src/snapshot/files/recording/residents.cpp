#include "snapshot/files/recording/residents.hpp"

#include <fcntl.h>
#include <unistd.h>

#include "snapshot/files/journal/names.hpp"

namespace tocsin::snapshot::files {
namespace {

constexpr std::size_t list_size_max = 1 << 20;

std::optional<Disks> read_list(const std::string& path) {
  const Descriptor file(open_undelegated(path, O_RDONLY));
  return file ? wire::decode<Disks>(read_at(file.get(), 0, list_size_max, path)) : std::nullopt;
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

std::optional<Disks> Residents::disks_of(NodeId host) const { return read_list(list_of(host)); }

bool Residents::is_disk_per_host(const std::string& path) const {
  return std::ranges::any_of(Journal::files_in(home_.path(), "disks."),
                             [&](const std::string& list) {
                               return read_list(list).value_or(disks_).differ_at(path, disks_);
                             });
}

bool Residents::knows_other_host() const {
  return Journal::files_in(home_.path(), "disks.").size() > 1;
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
