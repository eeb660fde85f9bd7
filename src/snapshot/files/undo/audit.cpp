#include "snapshot/files/undo/audit.hpp"

#include <fcntl.h>

#include <algorithm>

#include "snapshot/files/undo/place.hpp"
#include "snapshot/files/undo/taken_files.hpp"

namespace tocsin::snapshot::files {
namespace {

using File = Lineage::File;
using Step = History::Step;

constexpr std::string_view has_other_contents =
    "It has a size or bytes that the job has not given it";

const BurstStart& burst_of(const Step& step) { return std::get<BurstStart>(step.entry); }

class Audit {
 public:
  Audit(const Journal& journal, const History& history, const Lineage& lineage,
        const Authorship& authorship)
      : journal_(journal),
        history_(history),
        lineage_(lineage),
        authorship_(authorship),
        is_continued_(!history.interruptions.empty()) {
    for (const std::string& folder : journal.versions(0)) {
      newest_version_ = std::max(newest_version_, version_of(folder));
    }
  }

  // The undo that was interrupted has made this check, and has left the files in between states.
  [[nodiscard]] std::optional<ForeignChange> in_the_past() const {
    if (is_continued_) return std::nullopt;
    if (lineage_.surprise())
      return {{*lineage_.surprise(), "The job found that name otherwise than it had left it"}};
    for (const File& file : lineage_.files()) {
      if (authorship_.was_resized_by_others(file, std::nullopt))
        return {{burst_of(*file.bursts.back()).path,
                 "The job found it with a size that it had not given it"}};
    }
    return std::nullopt;
  }

  // Empty if the name is as the job left it.
  [[nodiscard]] std::string_view sign_of_change(const std::string& path, const Lineage::Name& name,
                                                std::map<FileId, Stamp>& stamps) const {
    std::optional<Status> status;
    try {
      status = Place(journal_.reach(path)).status();
    } catch (const LookupError& error) {
      if (error.number() == EACCES) return {};  // The job has closed a folder on the way.
      throw;
    }
    // The undo then leaves this name alone, and takes the spare copy if it has to.
    if (!name.is_touched && !(status && name.file->is_written())) return {};
    if (status && status->is_regular()) stamps[status->id] = status->stamp;
    if (name.is_sure && !is_continued_) {
      if (!status)
        return name.is_needed && !has_been_cleaned(path, *name.file)
                   ? "The rollback needs the file that the job left there"
                   : "";
      if (name.file == nullptr) return "The job had left nothing there";
      if (!is_same(*name.file, *status))
        return "It has another type, owner or inode than the job's";
      return may_be_own(*name.file, *status, path) ? "" : has_other_contents;
    }
    // The name may lead to what it did before the last call, or to a file that an undo has made.
    if (!status || status->stamp.size == 0) return {};
    const File* by_inode = lineage_.file_with(status->id.inode);
    const bool is_own =
        name.file == nullptr || may_be_own(*name.file, *status, path) ||
        (by_inode != nullptr && by_inode != name.file && may_be_own(*by_inode, *status, path));
    return is_own ? "" : has_other_contents;
  }

 private:
  static std::uint64_t version_of(const std::string& folder) {
    return std::strtoull(folder.c_str() + folder.rfind('/') + 1, nullptr, 10);
  }

  // For a file that has gone from `path`. It would have gone too if the job had left it as the
  // checkpoint has it. The resume then makes it again, or ends the job if that needs it.
  [[nodiscard]] bool has_been_cleaned(const std::string& path, const File& file) const {
    const auto moves_it_in = [this](const Step* step) {
      return std::holds_alternative<Renamed>(step->entry) &&
             !history_.may_be_cleaned(path_of(step->entry));
    };
    // A hard link that stays would keep the job's later writes.
    const auto goes = [&](const std::string& name) {
      const auto makes_it = [&](const Step* step) {
        return std::holds_alternative<Created>(step->entry) && path_of(step->entry) == name;
      };
      return history_.may_be_cleaned(name) || std::ranges::any_of(file.steps, makes_it);
    };
    const auto has_no_other_link = [&](const Step* step) {
      return !burst_of(*step).has_other_names ||
             (burst_of(*step).found.links == file.names.size() && file.former_names.empty());
    };
    return history_.may_be_cleaned(path) && std::ranges::none_of(file.steps, moves_it_in) &&
           std::ranges::all_of(file.names, goes) &&
           std::ranges::all_of(file.bursts, has_no_other_link);
  }

  // An undo to a later version may have made the file anew, and inode numbers need last neither
  // from one job to the next nor from one client of a file server to another.
  [[nodiscard]] bool is_same(const File& file, const Status& status) const {
    const Sighting now = sighting_of(status);
    if (now.type() != file.last.type()) return false;
    const bool has_known_owner = now.owner == file.last.owner || now.owner == history_.user ||
                                 (file.has_new_attributes && history_.user == 0);
    // An overlay's folders have no lasting numbers, and only a mode could be undone on the wrong
    // one.
    if (status.is_folder() && !file.has_new_attributes) return has_known_owner;
    return has_known_owner &&
           (now.inode == file.last.inode || file.is_untracked || history_.is_networked ||
            file.is_of_earlier_job || version_of(file.folder_of_logs) < newest_version_ ||
            is_put_back(journal_, now.inode));
  }

  // False if the contents at `path` show that somebody else has changed `file`.
  [[nodiscard]] bool may_be_own(const File& file, const Status& status,
                                const std::string& path) const {
    if (!status.is_regular()) return true;
    if (authorship_.was_resized_by_others(file, status)) return false;
    if (!authorship_.may_be_foreign(file, status)) return true;
    const Place place(journal_.reach(path));
    const Descriptor opened(open_undelegated(place.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
    return !opened || !authorship_.examine(file, opened.get(), false).is_foreign;
  }

  const Journal& journal_;
  const History& history_;
  const Lineage& lineage_;
  const Authorship& authorship_;
  bool is_continued_;
  std::uint64_t newest_version_ = 0;
};

}  // namespace

std::optional<ForeignChange> find_foreign_change(const Journal& journal, const History& history,
                                                 const Lineage& lineage,
                                                 const Authorship& authorship,
                                                 std::map<FileId, Stamp>& stamps) {
  const Audit audit(journal, history, lineage, authorship);
  if (auto change = audit.in_the_past()) return change;
  for (const auto& [path, name] : lineage.names()) {
    const std::string_view sign = audit.sign_of_change(path, name, stamps);
    if (sign.empty()) continue;
    // The user knows a removed file by its old name.
    const bool is_kept = is_at_or_under(path, journal.folder()) && name.file != nullptr;
    return {
        {is_kept && !name.file->bursts.empty() ? burst_of(*name.file->bursts.front()).path : path,
         sign}};
  }
  return std::nullopt;
}

bool is_changed_by_job(const History& history, const std::string& path) {
  const std::optional<Status> status = status_of(path);
  return std::ranges::any_of(history.steps, [&](const Step& step) {
    const auto* burst = std::get_if<BurstStart>(&step.entry);
    if (burst != nullptr && status && burst->inode == status->id.inode) return true;
    const auto* renamed = std::get_if<Renamed>(&step.entry);
    // What a call changes has a record of its own, and an open with O_CREAT may change nothing.
    if (renamed == nullptr)
      return path_of(step.entry) == path && !std::holds_alternative<Locked>(step.entry) &&
             !std::holds_alternative<CallStart>(step.entry) &&
             !std::holds_alternative<OldOrder>(step.entry) &&
             !std::holds_alternative<OldNames>(step.entry);
    return is_at_or_under(path, renamed->path) || is_at_or_under(path, renamed->to);
  });
}

}  // namespace tocsin::snapshot::files
