// A checkpoint folder can undo only the runs that have used it. If it has been copied, the job may
// have run on from the other, and nothing in this one shows that. So every run of a job also signs
// a *register*, which stays behind in the working folder when the checkpoint folder is copied.
//
//   the register, on resuming                       the folder's records are
//   has the checkpoint's run, and no new stranger   complete, unless it is itself a copy
//   has a new stranger                              incomplete
//   lacks that run, or has gone                     in doubt: a run that finishes removes it
//
// A *stranger* is a run that the home journal does not know. One that began afresh has a register
// of its own, and signs those of the same two folders too.
//
// A backup that is put back in place may lack only the later records of a run that it knows. So
// each node keeps the *reach* of its records here, in the name of a mark, which no backup that is
// copied over the register takes back.
//
// A host that the job has lost hears of no journal that is made afterwards, and yet its disk may be
// the only one that a later run has. So hosts that share no home journal also list theirs here, as
// in listing.hpp. The mark `writer.WRITER` says that a host does so.
#pragma once

#include "snapshot/files/journal/journals.hpp"

namespace tocsin::snapshot::files {

class RunRegister {
 public:
  // What a checkpoint holds.
  struct Receipt {
    std::string folder;     // Empty if the run could not sign.
    std::string signature;  // The name of its mark (names.hpp).
    std::uint64_t stranger_count = 0;

    static auto fields(auto& self) {
      return std::tie(self.folder, self.signature, self.stranger_count);
    }
  };

  RunRegister(const Journals& journals, const Settings& settings);

  // Signs once: at `inherited`, from the checkpoint that the run resumes, or in a new register.
  const Receipt& sign(const std::string& inherited = "");
  // Those that earlier runs have left behind. They are then removed when this job finishes.
  void sign_others() const;
  // How many strangers have signed since that run. Empty if the register lacks it. Throws Error.
  [[nodiscard]] std::optional<std::uint64_t> strangers_since(const Receipt& receipt) const;
  // The home journal has committed records.
  void note_reach(Journal::Reach reach);
  // Of the nodes of earlier runs, by the names of their marks. Throws Error.
  [[nodiscard]] std::map<std::string, Journal::Reach> reaches_in(const Receipt& receipt) const;
  // Once this run has signed, since it is then a stranger to any older backup. Throws Error.
  void drop_earlier_reaches() const;
  // Another checkpoint folder may lead to these registers too (finish_trace.hpp).
  void note_second_folder() const;
  // Removes the register if it would keep the job from removing or moving that folder.
  void make_way(const std::string& folder, bool is_moved) const;
  // In any run that the home journal knows.
  [[nodiscard]] bool has_made_way() const;
  // Before the first record in a new journal.
  void list(const std::vector<ListEntry>& entries) const;
  // These two throw Error.
  [[nodiscard]] static std::vector<ListEntry> entries_of(const Receipt& receipt);
  [[nodiscard]] static bool lists_journals_of(const Receipt& receipt, const std::string& writer);
  // For a job that has finished. Throws Error.
  static void remove_all(const Journal& home);
  // Ahead of that, for those which only a lost host's home journal led to.
  void remove_unnoted() const;

 private:
  // For each register of the same two folders, in the places where this run might make one.
  void for_each_nearby(const std::function<void(const JournalFolder&)>& action) const;
  [[nodiscard]] std::vector<std::string> earlier_reach_marks(const JournalFolder& folder) const;
  [[nodiscard]] std::string reach_name(Journal::Reach reach) const;
  [[nodiscard]] std::string note_for(const std::string& name) const;
  [[nodiscard]] bool leave_note(const std::string& name) const;
  [[nodiscard]] bool sign_at(const std::string& name);
  [[nodiscard]] std::uint64_t count_strangers(const JournalFolder& folder) const;

  const Journals& journals_;
  const Journal& home_;
  std::vector<std::string> places_;  // For a new register, the best first.
  Receipt receipt_;
  std::optional<JournalFolder> signed_;
  std::string reach_mark_;  // Its path in `signed_`. Empty if there is none.
};

}  // namespace tocsin::snapshot::files
