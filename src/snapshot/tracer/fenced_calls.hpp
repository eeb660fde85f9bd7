// A file server's client that falls silent in a call by path may finish it hours later, and then
// change a file that the job has made since. So in a job of several hosts the tracer does the most
// common of those calls itself, by steps that an undo can cut off (files/undo/late_calls.hpp):
//
//   The call              Its steps                                   What cuts them off
//   open that creates     Make a hidden draft beside the name, and    The draft is removed
//                         link it there. The program only opens it
//   open that truncates,  The program only opens the file, and the    The file is replaced by a
//   or truncate           tracer cuts it through a descriptor         copy, as after any write
//   unlink                Rename the file into this node's *passage*, The passage is removed
//                         a folder in the journal. Unlink it there
//   rename                Rename it into the passage, and out again   The same
//
// If a step fails, the earlier ones are taken back, and the program's own call runs and gives its
// own result. See journal/harmless-calls.md. A job of one host makes a file this way too, if a
// rollback has left it an inode for that.
#pragma once

#include "snapshot/files/recording/recorder.hpp"
#include "snapshot/files/tracee.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class FencedCall {
 public:
  // For a call whose records have yet to be committed. Empty if it has to run as it is.
  [[nodiscard]] static std::optional<FencedCall> plan(const change::Change& change,
                                                      const Recorder::Call& call,
                                                      const Tracee& caller, Recorder& recorder);

  // After the commit. False if the program's call has to run after all, which is then on record.
  [[nodiscard]] bool start();
  // The name that seemed vacant is taken, so the call has to be recorded anew. An NFS 3 client
  // misses a change of a folder in the tick of the last one, until the server refuses its link.
  [[nodiscard]] bool is_outdated() const { return is_outdated_; }
  // Otherwise, the program's call has to run without O_CREAT and O_TRUNC. Any other is done by now.
  [[nodiscard]] bool opens() const { return kind_ == Kind::creates || kind_ == Kind::empties; }
  void after_open(bool has_succeeded);

 private:
  enum class Kind : std::uint8_t { creates, empties, truncates, removes, renames };

  FencedCall(Journal& journal, std::uint64_t number) : journal_(&journal), number_(number) {}
  [[nodiscard]] bool prepare(const change::Open& open, const Recorder::Call& call, pid_t thread);
  [[nodiscard]] bool prepare_cut(Kind kind, const std::string& path, std::uint64_t size);
  [[nodiscard]] bool prepare(const change::Remove& remove);
  [[nodiscard]] bool prepare(const change::Rename& rename, Recorder& recorder);
  [[nodiscard]] bool take_steps();
  [[nodiscard]] bool create();
  [[nodiscard]] bool remove() const;
  [[nodiscard]] bool rename() const;
  [[nodiscard]] std::string entry() const;

  Journal* journal_;
  std::uint64_t number_;
  Kind kind_{};
  std::string path_;
  std::string other_;       // The draft of a new file, or the new name.
  bool has_offer_ = false;  // See KeptFolder::has_offer.
  bool is_outdated_ = false;
  mode_t mode_ = 0;
  mode_t umask_ = 0;
  std::uint64_t size_ = 0;
  Descriptor file_;  // To be cut. It was opened before the commit, so it is no later file.
};

}  // namespace tocsin::snapshot::files
