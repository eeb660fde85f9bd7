#include "snapshot/files/recording/inquiry.hpp"

#include <ranges>

#include "base/checksum.hpp"
#include "base/overloaded.hpp"
#include "snapshot/files/recording/input_listings.hpp"
#include "snapshot/files/recording/input_reading.hpp"
#include "snapshot/files/recording/path_walk.hpp"

namespace tocsin::snapshot::files {
namespace {

// For a question about the nodes that own that path on their hosts' disks.
OutputKey key_of_local(const std::string& path) { return ~key_of_path(path); }

LocalEntries select(LocalEntries local, const std::set<OutputKey>& keys) {
  const auto lacks_key = [&](const auto& entry) {
    return !keys.contains(key_of_local(entry.path));
  };
  std::erase_if(local.owned, lacks_key);
  std::erase_if(local.carried, lacks_key);
  return local;
}

}  // namespace

std::optional<Bytes> Inquiry::take_part(const Confer& round) {
  if (round.heard && !round.heard->empty()) {
    auto [questions, remarks] = conference_.hear(*round.heard);
    answer(std::move(questions));
    for (const Bytes& remark : remarks) take_in(wire::decode<Remark>(remark).value());
    has_followed_up_ = false;
    return conference_.speak();
  }
  if (round.heard && has_followed_up_) return std::nullopt;
  answered_.clear();
  is_after_undo_ = round.is_after_undo;
  if (!round.heard) ask_first_questions();
  if (!conference_.has_questions()) follow_up();
  has_followed_up_ = true;
  return conference_.speak();
}

void Inquiry::ask(OutputKey key) {
  if (asked_.insert(key).second) conference_.ask(key);
}

void Inquiry::ask_about(std::string path, std::uint64_t inode) {
  if (inode != 0) ask(key_of_inode(inode));
  for (; path.size() > 1; path = parent_of(path)) ask(key_of_path(path));
}

void Inquiry::ask_about_walk(const std::string& path) {
  for (const std::string& entry : walk_path(path)) ask_about(entry);
}

void Inquiry::ask_who_made(const std::vector<std::string>& paths) {
  std::set<OutputKey> keys;
  for (const std::string& path : paths) keys.insert(key_of_path(path));
  for (const OutputState& state : outputs_.find(keys)) {
    if (state.use != OutputState::Use::removed)
      own_names_.insert(keys.extract(key_of_path(state.path)));
  }
  for (const OutputKey key : keys) {
    if (!own_names_.contains(key)) ask(key);
  }
}

void Inquiry::ask_first_questions() {
  for (const OutputState& state : outputs_.find_touched()) ask_about(state.path, state.inode);
  for (const std::string& path : read_)
    ask_about(path, cached_status_of(path).value_or(Status{}).id.inode);
  for (const Ledger::Note& note : ledger_.read_all()) {
    if (std::ranges::count(records_, note.node, &NodeRecord::node) == 0)
      ask(key_of_local(note.path));
  }
  for (const NodeRecord& record : records_) {
    for (const MadeName& name : record.made_names) own_names_.insert(key_of_path(name.path));
    for (const Input& input : record.inputs) {
      const image::FileEdition& old = input.edition;
      if (old.is_settled == 0 ||
          !old.has_stamp_of(edition_at(input.path).value_or(image::FileEdition())))
        ask_about(input.path, old.inode);
    }
    for (const Alias& alias : record.aliases) ask_about_walk(alias.path);
    for (const Absence& absence : record.absences) {
      const std::string& real = absence.real.empty() ? absence.path : absence.real;
      // The undo may yet bring back the folder `out` in out/../defaults.
      if (!status_of(absence.path) && !status_of(real) && absence.path.find("..") == real.npos)
        continue;
      ask_about_walk(absence.path);
      ask_about_walk(real);
    }
    for (const InputListing& listing : record.listings) {
      const std::vector<std::string> added = find_new_entries(listing, {});
      if (!added.empty()) ask_about_walk(listing.folder);
      ask_who_made(added);
    }
  }
}

// Whether a new entry counts as an input depends on who has made the others in its folder.
void Inquiry::follow_up() {
  const JobsEntries made = jobs_entries();
  const std::vector<NodeRecord> elsewhere = listed_elsewhere();
  std::set<std::string> folders;
  for (const std::vector<NodeRecord>* records : {&std::as_const(records_), &elsewhere}) {
    for (const InputListing& listing :
         *records | std::views::transform(&NodeRecord::listings) | std::views::join) {
      const std::vector<std::string> added = find_new_entries(listing, made);
      if (added.empty()) continue;
      ask_about_walk(listing.folder);
      ask_who_made(find_new_entries({listing.folder}, made));
      for (const std::string& path : added) {
        if (read_link(path)) ask_about_walk(path);
      }
      if (records == &records_) folders.insert({listing.folder, parent_of(listing.folder)});
    }
  }
  if (!is_after_undo_) return;
  for (OutputState& state : outputs_.find_doubts()) tell_once(Doubt{std::move(state)});
  for (const NodeRecord& record : records_) {
    for (const InputListing& listing : record.listings) {
      if (!listing.is_polled && !listing.is_repeated && folders.contains(listing.folder))
        tell_once(NodeRecord{record.node, record.first_disks, {}, {}, {listing}});
    }
  }
}

void Inquiry::tell_once(const Remark& remark) {
  const Bytes text = wire::encode(remark);
  if (told_.insert(checksum(text)).second) conference_.remark(text);
}

// A host that has a state of the file needs the other answers too. They may be newer, or have the
// only checksums of some blocks.
void Inquiry::answer(std::set<OutputKey> keys) {
  std::erase_if(keys, [this](OutputKey key) { return answered_.contains(key); });
  if (keys.empty()) return;
  const auto reply = [this](OutputKey key, const Remark& remark) {
    answered_.insert(key);
    conference_.remark(wire::encode(remark));
  };
  for (const OutputState& state : outputs_.find(keys)) {
    const OutputKey key = key_of_path(state.path);
    reply(keys.contains(key) ? key : key_of_inode(state.inode), state);
  }
  for (const NodeRecord& record : records_) {
    for (const MadeName& name : record.made_names) {
      if (keys.contains(key_of_path(name.path))) reply(key_of_path(name.path), name);
    }
    const LocalEntries local = select(record.local, keys);
    if (!local.owned.empty() || !local.carried.empty())
      conference_.remark(wire::encode(Remark(local)));
  }
}

void Inquiry::take_in(Remark remark) {
  const auto is_wanted = [this](OutputKey key) {
    return asked_.contains(key) || answered_.contains(key);
  };
  const Overloaded visitor{
      [&](OutputState& state) {
        if (!is_wanted(key_of_path(state.path)) && !is_wanted(key_of_inode(state.inode))) return;
        // An earlier job's doubt counts only if its host tells of it again.
        if (state.use == OutputState::Use::changed) state.use = OutputState::Use::closed;
        outputs_.learn(state);
      },
      [&](const Doubt& doubt) {
        if (Journal::is_signed_by(doubt.state.journal, doubt.state.writer))
          outputs_.learn(doubt.state);
      },
      [&](MadeName& name) {
        if (asked_.contains(key_of_path(name.path))) names_.push_back(std::move(name));
      },
      [&](LocalEntries& local) {
        local = select(std::move(local), asked_);
        if (!local.owned.empty() || !local.carried.empty()) of_other_nodes_.push_back(local);
      },
      [&](NodeRecord& record) {
        NodeRecord& first = listed_elsewhere_[record.listings.at(0).folder];
        if (first.listings.empty() || record.node < first.node) first = std::move(record);
      }};
  std::visit(visitor, remark);
}

JobsEntries Inquiry::jobs_entries() const {
  std::vector<MadeName> names = names_;
  for (const NodeRecord& record : records_)
    std::ranges::copy(record.made_names, std::back_inserter(names));
  std::set<OutputKey> keys = asked_;
  keys.insert(own_names_.begin(), own_names_.end());
  return {outputs_.select(keys), names};
}

std::vector<NodeRecord> Inquiry::listed_elsewhere() const {
  const auto records = listed_elsewhere_ | std::views::values;
  return {records.begin(), records.end()};
}

}  // namespace tocsin::snapshot::files
