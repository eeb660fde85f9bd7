#pragma once

#include <cstdint>

namespace tocsin::agent {

// What the agents pool when they agree on how an attempt is going. Each is true of the job if it is
// true of any node.
enum class Finding : std::uint8_t {
  spawned,         // Since the last wave, so that some node may have voted too soon.
  running,         // Some process has yet to exit.
  aborted,         // By the program, or by a fatal error handler.
  stopped,         // From outside, or for a reason that no restart would cure.
  died,            // Some process, or some node with ranks.
  exited_badly,    // Some process finalized, and then exited with a status other than 0.
  succeeded,       // Some process finalized, and then exited with 0.
  handles_errors,  // Some process has set an error handler that is not fatal.
};

class Findings {
 public:
  Findings() = default;

  void set(Finding finding, bool holds = true) { bits_ |= holds ? bit(finding) : 0; }
  [[nodiscard]] bool has(Finding finding) const { return (bits_ & bit(finding)) != 0; }

  // An agreement gives the AND of its votes, which is the OR of their complements.
  [[nodiscard]] std::uint64_t as_flags() const { return ~bits_; }
  [[nodiscard]] static Findings from_flags(std::uint64_t flags) { return Findings(~flags); }

  [[nodiscard]] bool cut_short() const { return has(Finding::aborted) || has(Finding::stopped); }
  // A death that the program did not see through to the end.
  [[nodiscard]] bool crashed() const {
    const bool survived = has(Finding::handles_errors) && has(Finding::succeeded);
    return has(Finding::died) && (has(Finding::aborted) || !survived);
  }

 private:
  explicit Findings(std::uint64_t bits) : bits_(bits) {}
  static std::uint64_t bit(Finding finding) {
    return std::uint64_t{1} << static_cast<int>(finding);
  }

  std::uint64_t bits_ = 0;
};

}  // namespace tocsin::agent
