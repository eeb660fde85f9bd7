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
// right: that each of its ranks has started the job's one program.
class RankPrograms {
 public:
  using Key = std::size_t;  // Names an executable's build.
  static constexpr Key not_started = 0;
  [[nodiscard]] static Key key_of(const board::CodeFile& executable);

  explicit RankPrograms(const AgentContext& context);

  // This host starts that first rank.
  void expect(std::uint32_t rank) { own_.emplace(rank, not_started); }
  // Some process of the job has run this, on any host.
  void on_executable(const board::CodeFile& executable);
  void on_started(std::uint32_t rank, const board::CodeFile& executable);
  void on_announced(const protocol::Announcement& announcement);

  // Empty if nothing is known of the rank.
  [[nodiscard]] std::optional<Key> of(std::uint32_t rank) const;

 private:
  void announce_if_unusual();

  const AgentContext& context_;
  std::set<Key> executables_;
  bool is_command_run_itself_ = false;  // And so it is no wrapper, which may choose a program.
  std::map<std::uint32_t, Key> own_;
  std::map<std::uint32_t, Key> announced_;
  Timer timer_;
};

}  // namespace tocsin::agent
