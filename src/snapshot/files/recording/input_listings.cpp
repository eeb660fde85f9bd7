#include "snapshot/files/recording/input_listings.hpp"

#include <algorithm>
#include <filesystem>

#include "base/checksum.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

using Names = std::vector<std::string>;

// A rank that has listed a folder so often polls it. A script may show one, and then use it.
constexpr int listings_of_poll = 3;

std::uint64_t checksum_of_name(std::string_view name) {
  return checksum(std::as_bytes(std::span(name)));
}

std::string extension_of(const std::string& name) {
  return std::filesystem::path(name).extension();
}

// Empty if the folder cannot be read.
std::optional<Names> visible_names(const std::string& folder) try {
  Names names = list_folder(ShortPath(folder).c_str());
  std::erase_if(names, [&](const std::string& name) {
    return name.starts_with('.') || is_hidden_from_job(folder, name);
  });
  return names;
} catch (const Error&) {
  return std::nullopt;
}

bool is_module(const std::string& name) {
  return name.ends_with(".py") || name.ends_with(".pyc") || name.ends_with(".so") ||
         name == "__pycache__";
}

bool is_log(const std::string& name) {
  return name.ends_with(".log") || name.ends_with(".out") || name.ends_with(".err");
}

bool holds_working_folder(const std::string& folder) {
  return is_at_or_under(resolve_path("."), folder);
}

std::string without_digits(std::string name) {
  std::erase_if(name, [](char each) { return each >= '0' && each <= '9'; });
  return name;
}

// One name shows no pattern but for its numbers. Several share a beginning, which may be empty.
bool fits(const std::string& name, const Names& others) {
  if (others.size() == 1) return without_digits(name) == without_digits(others[0]);
  std::string beginning = without_digits(others[0]);
  for (const std::string& other : others) {
    const std::string bare = without_digits(other);
    beginning.erase(std::ranges::mismatch(beginning, bare).in1, beginning.end());
  }
  return without_digits(name).starts_with(beginning);
}

}  // namespace

void InputListings::on_test(const Lookup& lookup) {
  constexpr std::size_t threads_max = 1 << 16;
  if (last_tested_.size() == threads_max) last_tested_.clear();
  last_tested_[lookup.thread] = lookup.is_from_working_folder ? "" : lookup.path;
}

// For each folder on its path, Python calls `stat` with an absolute name, and then lists it.
void InputListings::on_listing(const Lookup& lookup, NodeId node, pid_t rank) {
  const std::string& folder = lookup.path;
  const auto known = entries_.find({folder, node});
  if (known != entries_.end() && known->second.listing.is_polled) return;
  const std::string tested = std::exchange(last_tested_[lookup.thread], {});
  const bool may_be_of_import = !tested.empty() && resolve_path(tested) == folder;
  const std::optional<Names> names = visible_names(folder);
  if (!names || (may_be_of_import &&
                 (holds_working_folder(folder) || std::ranges::any_of(*names, is_module))))
    return;

  const bool spans_versions = known != entries_.end() && known->second.counts.empty();
  Entry& entry = entries_[{folder, node}];
  entry.listing = {.folder = folder,
                   .is_polled = ++entry.counts[rank] == listings_of_poll || spans_versions,
                   .may_be_of_import = may_be_of_import};
  entry.is_cleared = false;
  if (entry.listing.is_polled) return;
  for (const std::string& name : *names) entry.listing.names.push_back(checksum_of_name(name));
  std::ranges::sort(entry.listing.names);
}

void InputListings::on_discard(const Lookup& lookup, NodeId node, pid_t rank) {
  if (entries_.empty()) return;
  const auto known = entries_.find({walk_path(parent_of(lookup.path)).back(), node});
  if (known != entries_.end() && known->second.counts.contains(rank))
    known->second.is_cleared = true;
}

void InputListings::cut() {
  at_cut_.clear();
  for (auto& [key, entry] : entries_) {
    entry.counts.clear();
    at_cut_[key.second].push_back(entry);
  }
}

void InputListings::save(NodeRecord& record) const {
  const auto found = at_cut_.find(record.node);
  if (found == at_cut_.end()) return;
  for (const Entry& entry : found->second) {
    const auto is_inside = [&](const Input& input) {
      return is_at_or_under(input.path, entry.listing.folder);
    };
    if (!entry.is_cleared || std::ranges::any_of(record.inputs, is_inside))
      record.listings.push_back(entry.listing);
  }
}

void InputListings::restore(std::span<const NodeRecord> records) {
  entries_.clear();
  for (const NodeRecord& record : records) {
    for (const InputListing& listing : record.listings)
      entries_[{listing.folder, record.node}] = {listing};
  }
}

Names find_new_inputs(const InputListing& listing, const JobsEntries& own,
                      const std::set<std::string>& read, const std::set<std::string>& listed) {
  const std::string& folder = listing.folder;
  if (listing.is_polled || own.diverts_any(walk_path(folder))) return {};
  const bool is_sticky =
      (cached_status_of(folder).value_or(Status{}).attributes.mode & S_ISVTX) != 0;
  const auto first_read = read.lower_bound(folder + '/');
  const bool is_only_passed = listed.contains(parent_of(folder)) &&
                              (first_read == read.end() || !is_at_or_under(*first_read, folder));
  bool is_mixed = is_only_passed || listing.may_be_of_import || is_sticky || own.contains(folder) ||
                  holds_working_folder(folder);
  std::map<std::string, Names> old_by_extension;
  Names added;
  for (std::string& name : visible_names(folder).value_or(Names())) {
    if (is_module(name) || own.contains(join(folder, name))) {
      is_mixed = true;
    } else if (std::ranges::binary_search(listing.names, checksum_of_name(name))) {
      old_by_extension[extension_of(name)].push_back(name);
    } else if (!is_log(name)) {
      added.push_back(std::move(name));
    }
  }
  const auto was_read = [&](const std::string& name) { return read.contains(join(folder, name)); };
  const auto counts = [&](const std::string& name) {
    const auto alike = old_by_extension.find(extension_of(name));
    if (alike == old_by_extension.end()) return !is_mixed && old_by_extension.empty();
    return !is_mixed || (std::ranges::all_of(alike->second, was_read) && fits(name, alike->second));
  };
  Names paths;
  for (const std::string& name : added) {
    if (counts(name)) paths.push_back(join(folder, name));
  }
  return paths;
}

}  // namespace tocsin::snapshot::files
