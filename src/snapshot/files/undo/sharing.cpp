#include "snapshot/files/undo/sharing.hpp"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <ranges>
#include <sstream>

#include "snapshot/files/recording/outputs.hpp"
#include "snapshot/files/undo/cached_paths.hpp"
#include "snapshot/files/undo/hidden_files.hpp"
#include "snapshot/files/undo/joint_folders.hpp"
#include "snapshot/files/undo/late_calls.hpp"

namespace tocsin::snapshot::files {
namespace {

// A report's list of common steps has to fit in one record of the progress log too.
constexpr std::size_t letter_size_max = 3 * old_bytes_max;

// What a node tells the lead of a journal.
struct ShareReport {
  std::size_t leads_part = 0;
  std::vector<std::string> logs;  // All that it has read. See `key_of_log`.
  Share share;
  std::vector<FolderReport> folders;

  static auto fields(auto& self) {
    return std::tie(self.leads_part, self.logs, self.share, self.folders);
  }
};

template <typename Contents>
Contents open_letter(const Letter& letter) {
  std::optional<Contents> contents = wire::decode<Contents>(letter.text);
  if (!contents) throw Error("another node's message about the undo is damaged");
  return std::move(*contents);
}

std::vector<Letter> letters_with(const std::map<NodeId, std::vector<KeyUse>>& by_host) {
  std::vector<Letter> letters;
  letters.reserve(by_host.size());
  for (const auto& [host, uses] : by_host) letters.push_back({host, wire::encode(uses)});
  return letters;
}

// Most keys have one user, who is then sent nothing.
std::vector<Letter> compare_keys(std::span<const Letter> letters) {
  struct Ways {
    std::uint8_t by_any = 0;
    std::uint8_t by_several = 0;
  };
  std::unordered_map<std::uint64_t, Ways> by_key;
  std::vector<std::pair<NodeId, KeyUse>> uses;
  for (const Letter& letter : letters) {
    for (const KeyUse use : open_letter<std::vector<KeyUse>>(letter)) {
      Ways& ways = by_key[use.key];
      ways.by_several |= ways.by_any & use.ways;
      ways.by_any |= use.ways;
      uses.emplace_back(letter.peer, use);
    }
  }
  std::map<NodeId, std::vector<KeyUse>> replies;
  for (const auto& [user, use] : uses) {
    const Ways ways = by_key.at(use.key);
    const std::uint8_t by_others = ways.by_several | (ways.by_any & ~use.ways);
    if (by_others != 0) replies[user].push_back({use.key, by_others});
  }
  return letters_with(replies);
}

}  // namespace

std::uint64_t size_of_own_logs(Journals& journals, std::uint64_t version) {
  std::uint64_t size = 0;
  for (const Journal& journal : journals.opened() | std::views::values) {
    for (const std::string& log : journal.own_logs(version))
      size += cached_status_of(log).value_or(Status()).stamp.size;
  }
  return size;
}

void Sharing::refresh(std::span<const NodeRecord> records, const MissingNames& names) {
  parts_.clear();
  common_paths_.merge(std::exchange(share_paths_, {}));
  for (const std::string& path : std::exchange(common_paths_, {})) names.refresh(path);
  for (const NodeRecord& record : records) {
    for (const Input& input : record.inputs) {
      if (input.use != Input::Use::closed) names.refresh(input.path);
    }
  }
}

ShareUndo::Outcome Sharing::take_step(const ShareUndo& request,
                                      const std::function<void(const Kept&)>& report) try {
  ShareUndo::Outcome outcome;
  std::vector<KeyUse> others;
  switch (request.step) {
    using enum ShareUndo::Step;
    case survey:
      this->survey(request);
      outcome.letters = send_keys(request.hosts);
      break;
    case compare:
      outcome.letters = compare_keys(request.letters);
      break;
    case divide:
      for (const Letter& letter : request.letters)
        std::ranges::copy(open_letter<std::vector<KeyUse>>(letter), std::back_inserter(others));
      for (Part& part : parts_)
        outcome.letters.push_back(this->divide(part, others, request.undo.version));
      outcome.has_share = !std::ranges::includes(common_paths_, share_paths_);
      break;
    case approve:
      for (const Part& part : parts_ | std::views::filter(&Part::is_lead))
        this->approve(part, request);
      break;
    case undo:
      for (Part& part : parts_)
        report({.files = part.audited->undo(request.undo), .is_at_end = false});
      share_paths_.clear();
      parts_.clear();
      break;
  }
  outcome.objects = std::ranges::any_of(
      outcome.letters, [](const Letter& letter) { return letter.text.size() > letter_size_max; });
  return outcome.objects ? ShareUndo::Outcome{.objects = true} : outcome;
} catch (const Error&) {
  if (request.step == ShareUndo::Step::undo) throw;
  return {.objects = true};
}

// It begins with the checks that an ordinary undo makes before it touches a file.
void Sharing::survey(const ShareUndo& request) {
  parts_.clear();
  common_paths_.merge(std::exchange(share_paths_, {}));
  for (const Bytes& manifest : request.undo.manifests) take_over(manifest, journals_);
  journals_.open_for_undo(request.undo.saver, request.undo.version);
  for (Journal& journal : journals_.opened() | std::views::values) survey(request, journal);
}

void Sharing::survey(const ShareUndo& request, Journal& journal) {
  std::vector<std::string> logs = journal.own_logs(request.undo.version);
  std::erase_if(logs, [](const std::string& log) { return !look_up(log); });
  std::set<std::string> may_wake = fence_hosts(journal, job_, request.adopted);
  const auto is_adopted = [&](const std::string& log) {
    return std::ranges::any_of(request.adopted, [&](const LostHost& lost) {
      return Journal::writer_of(log) == writer_name(job_, lost.host);
    });
  };
  if (!request.adopted.empty())
    std::ranges::copy_if(list_logs(journal, request.undo.version), std::back_inserter(logs),
                         is_adopted);
  if (logs.empty()) return;

  Part& part = parts_.emplace_back();
  part.journal = &journal;
  part.may_wake = std::move(may_wake);
  part.history = read_logs(journal, logs);
  for (const History::Step& step : part.history.steps) add_changed_paths(step, share_paths_);
  close_fenced_calls(journal, part.history);
  remove_hidden_files_of_lost_nodes(journal, part.history);
  find_lead(part, request.undo.round);
  // Each host may have a disk of its own at one path, but such journals have different leads.
  part.division.emplace(part.history, fmt::format("{} {}", index_of(part.lead), part.leads_part),
                        part.may_wake);
}

// One call makes a symbolic link with its text, or fails. The next `claim` removes it (undo.cpp).
void Sharing::find_lead(Part& part, std::uint64_t round) const {
  const Journal& journal = *part.journal;
  const std::string link = journal.path(fmt::format("claim.{}.{}.lead", job_name(job_), round));
  const std::string own =
      fmt::format("{} {}", journal.writer().substr(job_name(job_).size() + 1), parts_.size() - 1);
  if (::symlink(own.c_str(), link.c_str()) != 0 && errno != EEXIST)
    throw_system_error("make " + shown(link));
  const std::string text = look_up(link) ? read_link(link).value_or("") : "";
  std::size_t host = 0;
  if (!(std::istringstream(text) >> host >> part.leads_part))
    throw_system_error("read " + shown(link));
  part.lead = node_at(host);
  part.is_lead = text == own;
}

std::vector<Letter> Sharing::send_keys(std::span<const NodeId> hosts) const {
  std::map<NodeId, std::vector<KeyUse>> by_host;
  for (const Part& part : parts_) {
    for (const KeyUse use : part.division->uses())
      by_host[hosts[use.key % hosts.size()]].push_back(use);
  }
  return letters_with(by_host);
}

Letter Sharing::divide(Part& part, std::span<const KeyUse> others, std::uint64_t version) {
  History& history = part.history;
  Division& division = *part.division;
  division.divide(others);
  std::map<std::size_t, std::vector<std::uint64_t>> common;  // The steps' offsets, by log.
  std::vector<History::Step> share;
  for (std::size_t index = 0; index < history.steps.size(); ++index) {
    History::Step& step = history.steps[index];
    if (!division.is_common(index)) {
      share.push_back(std::move(step));
      continue;
    }
    common[step.log].push_back(step.offset);
    add_changed_paths(step, common_paths_);
  }
  history.steps = std::move(share);

  ShareReport report{part.leads_part};
  for (std::size_t log = 0; log < history.logs.size(); ++log) {
    report.logs.push_back(key_of_log(history.logs[log]));
    // Another node may have renamed a folder with a lost node's hidden files, so its log stays too.
    const std::string writer = Journal::writer_of(history.logs[log]);
    const bool has_hidden =
        writer != part.journal->writer() && history.may_be_hidden.contains(writer);
    if (!common.contains(log) && !has_hidden) continue;
    std::ranges::sort(common[log]);
    report.share.left.push_back({report.logs.back(), std::move(common[log])});
  }
  history.share = report.share;
  JointFolders folders;
  folders.take_from(history, std::bind_front(&Division::is_joint, &division));
  report.folders = folders.reports();
  part.division.reset();
  part.audited.emplace(*part.journal, history, is_ignored_, part.may_wake, version);
  return {part.lead, wire::encode(report)};
}

void Sharing::approve(const Part& part, const ShareUndo& request) const {
  const Journal& journal = *part.journal;
  const std::uint64_t version = request.undo.version;
  if (journal.has_forgotten(version) || JointFolders::are_stored(journal) ||
      !Journal::files_in(journal.path(), "progress.").empty())
    throw Error("the journal is not as the nodes' logs have left it");

  std::set<std::string> read;
  std::vector<Share::Left> common;
  JointFolders folders;
  for (const Letter& letter : request.letters) {
    auto report = open_letter<ShareReport>(letter);
    if (report.leads_part != part.leads_part) continue;
    read.insert(report.logs.begin(), report.logs.end());
    std::ranges::move(report.share.left, std::back_inserter(common));
    for (const FolderReport& folder : report.folders) folders.add(folder);
  }
  // As when the host that has adopted a lost one cannot reach its disk.
  for (const std::string& log : list_logs(journal, version)) {
    if (!read.contains(key_of_log(log))) throw Error("no node has read " + shown(log));
  }

  std::vector<std::string> logs;
  logs.reserve(common.size());
  for (const Share::Left& left : common) logs.push_back(journal.path() + left.log);
  History history = read_logs(journal, logs);
  std::erase_if(history.steps, [&](const History::Step& step) {
    return !std::ranges::binary_search(common[step.log].offsets, step.offset);
  });
  std::set<std::string> may_wake;
  for (const LostHost& lost : request.undo.lost | std::views::filter(&LostHost::may_wake))
    may_wake.insert(writer_name(job_, lost.host));
  const AuditedHistory audited(journal, history, is_ignored_, may_wake, version);
  folders.take_from(history, std::bind_front(&JointFolders::has, &folders));
  publish_sharing(journal, request.undo);
  folders.store(journal, version);
}

}  // namespace tocsin::snapshot::files
