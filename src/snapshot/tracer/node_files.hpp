#pragma once

#include "snapshot/files/recording/input_digests.hpp"
#include "snapshot/files/recording/inputs.hpp"
#include "snapshot/files/recording/outputs.hpp"
#include "snapshot/files/recording/scratch_files.hpp"
#include "snapshot/files/undo/forecast.hpp"
#include "snapshot/files/undo/undo.hpp"
#include "snapshot/tracer/nameless_files.hpp"
#include "snapshot/tracer/tracer.hpp"

namespace tocsin::snapshot::files {

// All that the tracer's process knows of one node's files, and what it does for each request.
class NodeFiles {
 public:
  struct Work {
    Answer answer;
    // If set, it has to run before the answer is sent. It may take long, and may run on another
    // thread while the tracer goes on. It throws Error.
    std::function<void()> rest;
  };

  // `report` gets all but answers. Throws Error.
  NodeFiles(const Settings& settings, OffsetTable offsets,
            const std::function<void(const Report&)>& report);

  [[nodiscard]] Tracer& tracer() { return tracer_; }
  [[nodiscard]] Contents& contents() { return recorder_.contents(); }
  // False while the request has to wait for a call that is under way.
  [[nodiscard]] bool can_serve(const Request& request) const;
  // Empty if the home journal can be used.
  [[nodiscard]] std::optional<HomeFailed> probe_home();
  // Throws Error.
  [[nodiscard]] Work serve(const Request& request);

  void mark_end() { journals_.mark_end(); }

 private:
  Work on(const Cut& cut);
  Work on(const CheckDeparture& check);
  Work on(const CheckArrival& check);
  Work on(const Sync& sync);
  Work on(const Quiesce& quiesce);
  Work on(const Foresee& foresee);
  Work on(const Undo& request);
  Work on(const Refresh& refresh);
  Work on(const Learn& learn);
  Work on(const UseJournal& use);
  Work on(const Forget& forget);
  Work on(const Leave& leave);
  Work on(const ListKept& list);
  Work on(const Finish& finish);

  // See ScratchFiles::FindOrigin.
  [[nodiscard]] std::string origin_of(pid_t thread) const;
  void for_each_to_undo(const Undo& request, const std::function<decltype(rehearse_undo)>& action);
  // Returns it. The files are now as that version has them.
  Bytes note_manifest(std::uint64_t version);
  [[nodiscard]] Bytes save_outputs(const Cut& cut);
  void carry_over(pid_t process, const std::multimap<std::uint64_t, Contents::Mapped>& mapped,
                  const std::set<FileId>& locked);

  std::function<void(const Report&)> report_;
  JobId job_;
  bool has_other_hosts_;
  NamelessFiles nameless_;
  Journals journals_;
  Inputs inputs_;
  InputDigests digests_;
  Outputs outputs_;
  ScratchFiles scratch_files_;
  Recorder recorder_;
  NameLocks name_locks_;
  Tracer tracer_;
  std::optional<Forecast> forecast_;
  std::map<std::uint64_t, Bytes> manifests_;  // Each from that version on.
  bool has_cut_ = false;
  bool has_quiesced_ = false;
  std::uint64_t quiesced_version_ = 0;
  Unsynced unsynced_;                                        // Changed before the last cut.
  std::map<std::string, std::set<std::string>> lists_seen_;  // For `refresh_paths`, by journal.
};

}  // namespace tocsin::snapshot::files
