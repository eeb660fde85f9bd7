// Lets the tracers of all hosts ask each other questions, and make remarks that all hear. It goes
// in rounds. In each, every host may give one *speech*, and then hears all of that round's, which
// the agents gather by an agreement. A round holds about 1 MiB at most, however many hosts speak,
// so what does not fit waits for the next. A *quiet* round shows that nothing is left waiting.
#pragma once

#include <map>
#include <set>

#include "base/ids.hpp"
#include "base/wire.hpp"

namespace tocsin::snapshot::files {

class Conference {
 public:
  using Question = std::uint64_t;  // A hash.

  struct Heard {
    std::set<Question> questions;  // This host's own are among them.
    std::vector<Bytes> remarks;    // Only those of other hosts.
  };

  Conference(NodeId self, std::size_t host_count) : self_(self), host_count_(host_count) {}

  // A question that several hosts have is seldom sent by more than one.
  void ask(Question question) { unasked_.insert(question); }
  void remark(const Bytes& text) { wire::Writer(unsaid_).put(text); }
  [[nodiscard]] bool has_questions() const { return !unasked_.empty(); }

  // Empty if there is nothing to say.
  [[nodiscard]] Bytes speak();
  [[nodiscard]] Heard hear(const std::vector<Bytes>& speeches);

 private:
  NodeId self_;
  std::size_t host_count_;
  std::set<Question> unasked_;
  Bytes unsaid_;
  std::size_t said_size_ = 0;             // Of `unsaid_`.
  std::set<NodeId> with_more_;            // The hosts whose last speech was cut short.
  std::map<NodeId, Bytes> half_remarks_;  // By speaker.
};

}  // namespace tocsin::snapshot::files
