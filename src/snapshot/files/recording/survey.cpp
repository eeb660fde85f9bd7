#include "snapshot/files/recording/survey.hpp"

#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <deque>
#include <ranges>

#include "base/build_id.hpp"
#include "base/checksum.hpp"
#include "snapshot/files/journal/journals.hpp"
#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/input_reading.hpp"

namespace tocsin::snapshot::files {
namespace {

using Names = StagedEntry::Names;

// Every checkpoint takes a survey and holds it, so these limit each top.
constexpr std::size_t entries_max = 1 << 14;
constexpr std::size_t hashes_max = 1 << 17;
constexpr int hash_bits = 42;
// Other users' folders are mostly installed software. None is read after so many of their entries.
constexpr std::size_t others_entries_max = 512;
// Python's folders are vast, so they have this limit instead. It reaches the names of the packages,
// which include their versions.
constexpr std::size_t python_entries_max = 2048;
// In `hashes_max`, a subfolder of a crowded folder counts as this many.
constexpr std::size_t weight_of_subfolder = 16;

// Of the files whose bytes are kept, each and together. An empty one counts as the least.
constexpr std::uint64_t kept_size_max = 64 << 10;
constexpr std::uint64_t kept_bytes_max = 256 << 10;
constexpr std::uint64_t kept_size_min = 256;
// For its checksum, a small file counts as larger, because of the disk's seek.
constexpr std::uint64_t read_size_min = 256 << 10;
constexpr std::uint64_t build_ids_max = 256;

constexpr std::size_t summarized_names_max = 256;  // In each top.
constexpr std::size_t summarized_files_max = 64;

struct Child {
  std::string path;
  bool is_folder = false;  // False too if the file system does not say.
};

// Empty if the folder cannot be read, or has over `count_max` entries.
std::optional<std::vector<Child>> children_of(const std::string& folder, std::size_t count_max) {
  const FolderStream stream = open_to_list(folder);
  if (!stream) return std::nullopt;
  std::vector<Child> children;
  while (const dirent* entry = (errno = 0, ::readdir(stream.get()))) {
    const std::string_view name = entry->d_name;
    if (name == "." || name == "..") continue;
    if (children.size() == count_max) return std::nullopt;
    children.push_back({join(folder, name), entry->d_type == DT_DIR});
  }
  return errno != 0 ? std::nullopt : std::optional(std::move(children));
}

// Reads the folders under one top.
class Walk {
 public:
  Walk(Survey& survey, const SurveyFilter& filter) : survey_(survey), filter_(filter) {}

  void run(const std::string& top) {
    if (!survey_.contains(top)) note(top);
    for (folders_ = {top}; !folders_.empty(); folders_.pop_front()) {
      const auto folder = survey_.find(folders_.front());
      if (folder != survey_.end() && may_read(folder->second, folder->first == top))
        is_in_python(folder->first) ? read_python(folder->second) : read(folder->second);
    }
  }

 private:
  [[nodiscard]] bool may_read(const StagedEntry& entry, bool is_top) const {
    return entry.is_folder() && entry.names == Names::unread && !filter_.is_shut(entry.path) &&
           (is_top || entry.attributes.owner == ::geteuid() || others_count_ < others_entries_max);
  }

  void read(StagedEntry& folder) {
    folder.as_of_ns = time_of_day_ns();
    auto children = children_of(folder.path, std::max(entries_left_, hashes_left_));
    if (!children) {
      // One crowded folder must not cost each checkpoint the reading of others like it.
      if (::access(folder.path.c_str(), R_OK) == 0) hashes_left_ = 0;
      return;
    }
    std::erase_if(*children, [this](const Child& child) {
      return filter_.is_left_out(child.path, child.is_folder);
    });
    if (children->size() <= entries_left_) {
      folder.names = Names::listed;
      entries_left_ -= children->size();
      for (const Child& child : *children) note(child.path);
      return;
    }
    folder.names = Names::hashed;
    hashes_left_ -= children->size();
    for (const Child& child : *children) {
      folder.name_hashes.push_back(hash_of_name(child.path));
      if (child.is_folder && hashes_left_ >= weight_of_subfolder &&
          status_of(child.path).value_or(Status{}).attributes.owner == ::geteuid()) {
        hashes_left_ -= weight_of_subfolder;
        note(child.path);
      }
    }
    std::ranges::sort(folder.name_hashes);
  }

  // Hosts with equal installations must come to equal notes, whichever modules they have compiled.
  void read_python(StagedEntry& folder) {
    if (python_entries_left_ == 0) return;
    folder.as_of_ns = time_of_day_ns();
    auto children = children_of(folder.path, python_entries_max);
    if (!children) return;
    std::erase_if(*children, [this](const Child& child) {
      return child.path.ends_with("/__pycache__") ||
             filter_.is_left_out(child.path, child.is_folder);
    });
    const bool fits = children->size() <= python_entries_left_;
    python_entries_left_ = fits ? python_entries_left_ - children->size() : 0;
    if (!fits) return;
    folder.names = Names::listed;
    std::ranges::sort(*children, {}, &Child::path);
    for (const Child& child : *children) note(child.path);
  }

  void note(const std::string& path) {
    std::optional<StagedEntry> entry = describe_staged(path);
    if (!entry) return;
    if (entry->attributes.owner != ::geteuid() && !is_in_python(path)) ++others_count_;
    if (entry->is_folder()) folders_.push_back(path);
    survey_.try_emplace(path, std::move(*entry));
  }

  Survey& survey_;
  const SurveyFilter& filter_;
  std::deque<std::string> folders_;
  std::size_t entries_left_ = entries_max;
  std::size_t hashes_left_ = hashes_max;
  std::size_t python_entries_left_ = python_entries_max;
  std::size_t others_count_ = 0;
};

// Adds those that the user can write, down to `depth` levels below `folder`.
void add_users_folders(const std::string& folder, int depth, const Disks& disks,
                       std::set<std::string>& tops) {
  for (const Child& child :
       children_of(folder, others_entries_max).value_or(std::vector<Child>())) {
    if (!child.is_folder || !disks.is_local(child.path) || tops.contains(child.path) ||
        is_kernel_interface(child.path + '/'))
      continue;
    if (::access(child.path.c_str(), W_OK) == 0) {
      tops.insert(child.path);
    } else if (depth > 1) {
      add_users_folders(child.path, depth - 1, disks, tops);
    }
  }
}

// A private file may be a key, which has no place in a checkpoint.
bool may_be_kept(const StagedEntry& entry) {
  return entry.size <= kept_size_max && (entry.attributes.mode & (S_IRGRP | S_IROTH)) != 0;
}

void read_contents(StagedEntry& entry) try {
  const Descriptor file = open_to_read(entry.path);
  const Bytes bytes = file ? read_at(file.get(), 0, entry.size + 1, entry.path) : Bytes();
  if (bytes.size() != entry.size) return;
  // Each name of a file would be made again as a file of its own.
  if (status_of(file.get()).value_or(Status{}).links == 1)
    entry.contents.emplace(reinterpret_cast<const char*>(bytes.data()), bytes.size());
  entry.checksum = image::FileChecksum::of(file.get(), entry.size);
} catch (const Error&) {
  return;  // Only a rank that needs the file has to fail.
}

bool may_be_code(const StagedEntry& entry) {
  return (entry.attributes.mode & S_IXUSR) != 0 || entry.path.find(".so") != std::string::npos;
}

// Leaves out all in which two copies may differ.
std::uint64_t fingerprint_of(const StagedEntry& entry) {
  return checksum(wire::encode(StagedEntry{.path = entry.path,
                                           .attributes = {entry.attributes.mode & S_IFMT},
                                           .size = entry.size,
                                           .contents = entry.is_link() ? entry.contents : "",
                                           .checksum = entry.checksum,
                                           .names = entry.names,
                                           .name_hashes = entry.name_hashes}));
}

std::uint64_t fingerprint_of(const Survey& survey, const StagedEntry& top) {
  std::uint64_t sum = fingerprint_of(top);
  for (const auto& [path, entry] : entries_under(survey, top.path)) sum += fingerprint_of(entry);
  return sum;
}

}  // namespace

std::int64_t time_of_day_ns() { return std::chrono::system_clock::now().time_since_epoch() / 1ns; }

bool may_be_software(const StagedEntry& entry) {
  return entry.is_regular() &&
         (may_be_code(entry) || entry.path.ends_with(".py") || entry.path.ends_with(".sh"));
}

std::uint64_t hash_of_name(const std::string& path) {
  const std::string_view name = std::string_view(path).substr(path.rfind('/') + 1);
  return checksum(std::as_bytes(std::span(name))) >> (64 - hash_bits);
}

std::optional<StagedEntry> describe_staged(const std::string& path) {
  const std::optional<Status> status = status_of(path);
  if (!status) return std::nullopt;
  StagedEntry entry{.path = path,
                    .attributes = status->attributes,
                    .modified_ns = status->stamp.modified_ns,
                    .came_ns = status->is_folder() && status->born_ns != 0 ? status->born_ns
                                                                           : status->changed_ns};
  if (status->is_symbolic_link()) {
    entry.contents = read_link(path).value_or("");
    entry.size = entry.contents->size();
  } else if (status->is_regular()) {
    entry.size = status->stamp.size;
    if (entry.size == 0 && status->links == 1) entry.contents.emplace();
  } else if (!status->is_folder() && !status->is_pipe()) {
    return std::nullopt;
  }
  return entry;
}

std::set<std::string> find_tops(const Disks& disks) {
  std::set<std::string> tops{"/tmp", "/var/tmp", "/local", "/scratch"};
  for (std::string& point : disks.local_points()) tops.insert(std::move(point));
  if (::geteuid() != 0) add_users_folders("/", 2, disks, tops);
  if (const char* home = std::getenv("HOME")) tops.erase(home);
  if (const char* temporary = std::getenv("TMPDIR"); temporary && disks.is_local(temporary))
    tops.insert(resolve_path(temporary));
  tops.insert(resolve_path("."));
  std::erase_if(tops, [&](const std::string& top) {
    return top == "/" || is_kernel_interface(top + '/') || !disks.is_local(top) ||
           !status_of(top).value_or(Status{}).is_folder();
  });
  return tops;
}

// An inner top comes first, so that it has its limits to itself.
Survey take_survey(const std::set<std::string>& tops, const SurveyFilter& filter) {
  Survey survey;
  for (const std::string& top : tops | std::views::reverse) Walk(survey, filter).run(top);
  return survey;
}

// What has been staged for this job, as by `sbcast`, is newer than what earlier ones have left.
void read_newest_files(Survey& survey, const Survey& earlier, std::uint64_t budget) {
  std::multimap<std::int64_t, StagedEntry*, std::greater<>> files;
  for (StagedEntry& entry : survey | std::views::values) {
    if (entry.is_regular() && entry.size > 0)
      files.emplace(is_in_python(entry.path) ? 0 : entry.came_ns, &entry);
  }
  std::uint64_t build_ids_left = build_ids_max;
  std::uint64_t room = kept_bytes_max;
  const auto take = [](std::uint64_t& left, std::uint64_t cost) {
    if (cost > left) return false;
    left -= cost;
    return true;
  };
  for (StagedEntry* entry : files | std::views::values) {
    const auto old = earlier.find(entry->path);
    const bool is_unchanged = old != earlier.end() && old->second.has_stamp_of(*entry) &&
                              old->second.came_ns == entry->came_ns;
    if (is_unchanged) entry->checksum = old->second.checksum;
    const bool is_users = entry->attributes.owner == ::geteuid();
    if (is_users && may_be_kept(*entry) && take(room, std::max(entry->size, kept_size_min))) {
      if (is_unchanged) entry->contents = old->second.contents;
      if (!entry->contents) read_contents(*entry);
    } else if (is_users && entry->checksum == 0 &&
               take(budget, std::max(entry->size, read_size_min))) {
      if (const Descriptor file = open_to_read(entry->path))
        entry->checksum = image::FileChecksum::of(file.get(), entry->size);
    } else if (entry->checksum == 0 && may_be_code(*entry) && take(build_ids_left, 1)) {
      entry->build_id =
          is_unchanged ? old->second.build_id : build_id_of_file(open_to_read(entry->path).get());
    }
  }
}

SurveySummary summarize(const Survey& survey, const std::set<std::string>& tops) {
  SurveySummary summary;
  std::multimap<std::int64_t, std::uint64_t, std::greater<>> files;
  for (const auto& [path, entry] : survey) {
    if (entry.checksum != 0 && !is_in_python(path))
      files.emplace(entry.came_ns, fingerprint_of(entry));
    if (!tops.contains(path)) continue;
    StagedEntry& top = summary.tops.emplace_back(entry);
    top.checksum = fingerprint_of(survey, entry);
    if (top.names == Names::listed) {
      top.names = Names::hashed;
      for (const std::string& child : entries_under(survey, path) | std::views::keys) {
        if (parent_of(child) == path) top.name_hashes.push_back(hash_of_name(child));
      }
      std::ranges::sort(top.name_hashes);
    }
    if (top.name_hashes.size() <= summarized_names_max) continue;
    top.names = Names::unread;
    top.name_hashes.clear();
  }
  for (const auto& [came_ns, fingerprint] : files | std::views::take(summarized_files_max))
    summary.files.push_back(fingerprint);
  return summary;
}

Survey expand(const SurveySummary& summary, const Survey& own) {
  Survey survey;
  for (const StagedEntry& top : summary.tops) {
    const auto alike = own.find(top.path);
    if (alike != own.end() && fingerprint_of(own, alike->second) == top.checksum) {
      survey.insert(*alike);
      for (const auto& each : entries_under(own, top.path)) survey.insert(each);
    }
    survey.emplace(top.path, top);
  }
  for (const auto& each : own) {
    if (each.second.checksum != 0 &&
        std::ranges::count(summary.files, fingerprint_of(each.second)) > 0)
      survey.insert(each);
  }
  return survey;
}

Finding look_up_in(const Survey& survey, const std::string& path) {
  Finding finding;
  const auto own = survey.find(path);
  if (own != survey.end() && own->second.is_removed())
    return {Finding::absent, own->second.as_of_ns};
  if (own != survey.end() && own->second.is_regular()) finding.as_of_ns = own->second.as_of_ns;
  for (std::string child = path; child.starts_with('/') && child != "/"; child = parent_of(child)) {
    const auto found = survey.find(parent_of(child));
    if (found == survey.end()) continue;
    const StagedEntry& above = found->second;
    finding = {Finding::absent, above.as_of_ns};
    if (above.is_removed() || !above.is_folder() || above.names == Names::listed) break;
    if (above.names == Names::unread) {
      finding.kind = Finding::unknown;
    } else if (std::ranges::binary_search(above.name_hashes, hash_of_name(child))) {
      finding.kind = child == path ? Finding::named : Finding::unknown;
    }
    break;
  }
  if (own != survey.end()) finding.kind = Finding::noted;
  return finding;
}

}  // namespace tocsin::snapshot::files
