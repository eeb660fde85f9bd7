// After a restore, a job does again what it had done since its checkpoint. Somebody may have taken
// away a file that this work had used, perhaps just because its result was there: a job sums its
// days into a month, and the user then archives the days. So it matters what the job has done,
// since the checkpoint, with a file that was there before:
//
//   It has read it               The restore is refused before it changes anything.
//   It has only seen its name,   The job goes on, since most listings choose no input: OpenFOAM
//   in a listing or by `stat`    lists its results at each step. But it names the file, and the
//   undo
//                                keeps what it destroys until the job has written the same again.
//
// For a rollback, inputs.hpp makes most of the first check. See journal/gone-inputs.md.
#pragma once

#include <span>

#include "snapshot/files/recording/exemptions.hpp"
#include "snapshot/files/recording/read_log.hpp"
#include "snapshot/files/undo/forecast.hpp"

namespace tocsin::snapshot::files {

// Members throw Error.
class GoneInputs {
 public:
  // Whether a path that `host` has noted needs no look, as when it is on another disk than this.
  using IsExcused = std::function<bool(NodeId host, const std::string& path)>;

  GoneInputs(Journals& journals, const Exemptions& exemptions)
      : journals_(journals), exemptions_(exemptions) {}

  // Before the undo: an older file that was read, and that somebody else has taken away.
  [[nodiscard]] std::optional<std::string> find_read(std::span<const ReadLog::Note> notes,
                                                     const IsExcused& is_excused,
                                                     Forecast& forecast) const;
  // The same for those in folders that the job has renamed.
  [[nodiscard]] std::optional<std::string> find_read_in_renamed(
      std::span<const ReadLog::Note> notes, const IsExcused& is_excused, Forecast& forecast) const;
  // Likewise. If one that was seen has gone, this asks the undo to keep the job's results.
  void check_seen(std::span<const ReadLog::Note> notes, const IsExcused& is_excused,
                  Forecast& forecast);
  // After the undo. One host `leads`, in case the one that has asked is lost. Returns a warning.
  [[nodiscard]] std::optional<std::string> after_undo(bool leads);

 private:
  [[nodiscard]] bool is_taken_away(const std::string& path, Forecast& forecast) const;
  [[nodiscard]] std::optional<std::string> find_in_renamed(const Input& input,
                                                           Forecast& forecast) const;

  Journals& journals_;
  const Exemptions& exemptions_;
  bool has_asked_ = false;
};

}  // namespace tocsin::snapshot::files
