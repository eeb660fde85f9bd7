#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>

#include "agent/context.hpp"
#include "board/code_file.hpp"

namespace tocsin::agent {

// Which executable each first rank has run, so that this is still known once its host is lost.
//
// A list from every host would cost a flood each. So a host says nothing while the rest would guess
// right: that each of its ranks has started the job's one program, or the only one with the name in
// that rank's command. Once a wrapper is known to have chosen among several, a rank of which
// nothing was heard is `unknown`, and cannot be replaced.
class RankPrograms {
 public:
  using Key = std::size_t;  // Names an executable's build.
  static constexpr Key not_started = 0;
  static constexpr Key unknown = 2;  // The key of a build is odd.
  [[nodiscard]] static Key key_of(const board::CodeFile& executable);

  explicit RankPrograms(const AgentContext& context);

  // This host starts that first rank.
  void expect(std::uint32_t rank) { own_.emplace(rank, not_started); }
  // Some first rank has run this, on any host.
  void on_first_executable(const board::CodeFile& executable);
  void on_started(std::uint32_t rank, const board::CodeFile& executable);
  void on_announced(const protocol::Announcement& announcement);

  // Empty if the rank may run any of the job's programs, since the command leaves it no choice.
  [[nodiscard]] std::optional<Key> of(std::uint32_t rank) const;

 private:
  [[nodiscard]] std::optional<Key> recorded_for(std::uint32_t rank) const;
  [[nodiscard]] std::optional<Key> named_in_command_of(std::uint32_t rank) const;
  void announce_soon();
  void announce_if_unusual();

  const AgentContext& context_;
  std::set<Key> executables_;
  std::map<std::string, std::set<Key>> executables_by_name_;
  bool is_command_run_itself_ = false;  // And so it is no wrapper, which may choose a program.
  std::map<std::uint32_t, Key> own_;
  std::map<std::uint32_t, Key> announced_;
  Timer timer_;
};

}  // namespace tocsin::agent
