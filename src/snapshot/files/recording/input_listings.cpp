#include "snapshot/files/recording/input_listings.hpp"

#include <algorithm>
#include <filesystem>

#include "base/checksum.hpp"
#include "snapshot/files/journal/left_folders.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

using Names = std::vector<std::string>;

// A rank that has listed a folder so often may be polling it. A script may show one, and then use
// it.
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
  const auto unsure = unsure_.find(lookup.thread);
  if (unsure == unsure_.end()) return;
  // From a listing, an import goes on to a module, or to the next place on Python's path.
  if (!is_module(lookup.path) && !lookup.path.ends_with(".zip")) {
    const std::optional<Status> next = cached_status_of(lookup.path);
    // A place on that path may be missing, or be there twice.
    if (!lookup.is_from_working_folder &&
        (!next || resolve_path(lookup.path) == unsure->second.folder))
      return;
    if (lookup.is_from_working_folder || !next->is_folder()) add(unsure->second);
  }
  unsure_.erase(unsure);
}

// For each folder on its path, Python calls `stat` with an absolute name, and then lists it. But so
// does `Path.glob`, and only the thread's next look-up tells the two apart.
void InputListings::on_listing(const Lookup& lookup, NodeId node, pid_t rank) {
  if (const auto unsure = unsure_.extract(lookup.thread)) add(unsure.mapped());
  const std::string& folder = lookup.path;
  // The tracer does not keep step with a poll: the names of the third listing stand.
  if (const auto known = entries_.find({folder, node}); known != entries_.end()) {
    const Entry& entry = known->second;
    if (entry.listing.is_polled || (entry.listing.is_repeated && !entry.counts.empty())) return;
  }
  const std::string tested = std::exchange(last_tested_[lookup.thread], {});
  std::optional<Names> names = visible_names(folder);
  if (!names) return;
  Call call{folder, node, rank, std::move(*names),
            !tested.empty() && resolve_path(tested) == folder};
  if (call.may_be_of_import &&
      (holds_working_folder(folder) || std::ranges::any_of(call.names, is_module))) {
    unsure_[lookup.thread] = std::move(call);
  } else {
    add(call);
  }
}

void InputListings::add(const Call& call) {
  const auto [known, is_new] = entries_.try_emplace({call.folder, call.node});
  Entry& entry = known->second;
  entry.listing = {.folder = call.folder,
                   .is_polled = entry.listing.is_polled || (!is_new && entry.counts.empty()),
                   .may_be_of_import = call.may_be_of_import,
                   .is_repeated = entry.listing.is_repeated};
  entry.listing.is_repeated |= ++entry.counts[call.rank] == listings_of_poll;
  entry.is_cleared = false;
  for (const std::string& name : call.names) entry.listing.names.push_back(checksum_of_name(name));
  std::ranges::sort(entry.listing.names);
}

bool InputListings::is_polled(const std::string& folder, NodeId node) const {
  const auto known = entries_.find({folder, node});
  return known != entries_.end() && known->second.listing.is_polled;
}

void InputListings::on_discard(const Lookup& lookup, NodeId node, pid_t rank) {
  if (entries_.empty()) return;
  const auto known = entries_.find({walk_path(parent_of(lookup.path)).back(), node});
  if (known != entries_.end() && known->second.counts.contains(rank))
    known->second.is_cleared = true;
}

void InputListings::cut() {
  for (const auto& [thread, call] : std::exchange(unsure_, {})) add(call);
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
  unsure_.clear();
  for (const NodeRecord& record : records) {
    for (const InputListing& listing : record.listings)
      entries_[{listing.folder, record.node}] = {listing};
  }
}

Names find_new_entries(const InputListing& listing, const JobsEntries& own) {
  Names paths;
  if (own.diverts_any(walk_path(listing.folder))) return paths;
  for (const std::string& name : visible_names(listing.folder).value_or(Names())) {
    std::string path = join(listing.folder, name);
    if (!std::ranges::binary_search(listing.names, checksum_of_name(name)) && !own.contains(path))
      paths.push_back(std::move(path));
  }
  return paths;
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
  const auto is_folder = [&](const std::string& name) {
    return cached_status_of(join(folder, name)).value_or(Status{}).is_folder();
  };
  // Cases that are read alike have the same names inside, unlike the parts of one case.
  const auto has_inputs_like = [&](const std::string& name, const std::string& old) {
    const std::string inside = join(folder, old) + '/';
    const auto first = read.lower_bound(inside);
    return first != read.end() && first->starts_with(inside) &&
           cached_status_of(join(join(folder, name), first->substr(inside.size())));
  };
  const auto counts = [&](const std::string& name) {
    const auto alike = old_by_extension.find(extension_of(name));
    if (alike == old_by_extension.end()) return !is_mixed && old_by_extension.empty();
    // The lack of an extension is no likeness among folders, such as `system` and a viewer's `VTK`.
    if (alike->first.empty() && std::ranges::any_of(alike->second, is_folder)) {
      return !is_mixed && std::ranges::any_of(alike->second, [&](const std::string& old) {
        return without_digits(old) == without_digits(name) || has_inputs_like(name, old) ||
               (!is_folder(name) && was_read(old));
      });
    }
    return !is_mixed || (std::ranges::all_of(alike->second, was_read) && fits(name, alike->second));
  };
  Names paths;
  for (const std::string& name : added) {
    if (counts(name)) paths.push_back(join(folder, name));
  }
  return paths;
}

}  // namespace tocsin::snapshot::files
