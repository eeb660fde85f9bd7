#include "snapshot/files/undo/renewals.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <cstdio>

#include "snapshot/files/undo/place.hpp"

namespace tocsin::snapshot::files {
namespace {

// A path, and the inode that it had at the version.
struct Listed {
  std::string path;
  std::uint64_t inode = 0;

  static auto fields(auto& self) { return std::tie(self.path, self.inode); }
};

std::string list_of(const Journal& journal, std::uint64_t version) {
  return journal.path(fmt::format("{}/renewed", version));
}

std::vector<Listed> read_list(const std::string& list) {
  const std::optional<Status> status = status_of(list);
  if (!status) return {};
  const Bytes bytes = read_at(open_file(list, O_RDONLY).get(), 0, status->stamp.size, list);
  return wire::decode<std::vector<Listed>>(bytes).value_or(std::vector<Listed>());
}

}  // namespace

void Renewals::on_restored(const std::string& path, std::uint64_t old_inode) {
  const std::optional<Status> status = Place(path).status();
  if (status && status->id.inode != old_inode) by_path_[path] = {old_inode, ++step_count_};
}

void Renewals::on_replaced(const std::string& path, std::uint64_t old_inode) {
  by_path_.try_emplace(path, Renewal{old_inode, ++step_count_});
}

void Renewals::on_renamed(const std::string& from, const std::string& to) {
  std::map<std::string, Renewal> moved;
  if (auto own = by_path_.extract(from)) moved[to] = own.mapped();
  for (auto each = by_path_.lower_bound(from + '/');
       each != by_path_.end() && is_at_or_under(each->first, from); each = by_path_.erase(each)) {
    moved[to + each->first.substr(from.size())] = each->second;
  }
  by_path_.merge(moved);
}

// If there are too many, those count that went soonest after the checkpoint.
void Renewals::publish(const Journal& journal, std::uint64_t version) const {
  if (by_path_.empty()) return;
  const std::string list = list_of(journal, version);
  const std::string draft = fmt::format("{}.{}", list, journal.writer());
  try {
    std::vector<Listed> listed = read_list(list);
    std::map<std::string, Renewal> news = by_path_;
    for (const Listed& earlier : listed) news.erase(earlier.path);
    std::map<std::uint64_t, Listed, std::greater<>> by_step;
    for (const auto& [path, renewal] : news) by_step[renewal.step] = {path, renewal.old_inode};
    for (const auto& [step, each] : by_step) {
      if (listed.size() < image::renewals_max) listed.push_back(each);
    }
    write_at(open_file(draft, O_WRONLY | O_CREAT | O_TRUNC).get(), 0, wire::encode(listed), draft);
    ::rename(draft.c_str(), list.c_str());
  } catch (const Error&) {
    ::unlink(draft.c_str());
  }
}

std::vector<image::Renewal> read_renewals(const Journal& journal, std::uint64_t version) {
  std::vector<image::Renewal> renewals;
  for (const auto& [path, inode] : read_list(list_of(journal, version))) {
    const std::optional<Status> status = status_of(path);
    if (!status || status->id.inode == inode) continue;
    renewals.push_back({{status->id.device, inode}, {status->id.device, status->id.inode}});
  }
  return renewals;
}

}  // namespace tocsin::snapshot::files
