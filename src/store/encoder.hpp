#pragma once

#include <list>

#include "store/context.hpp"

namespace tocsin::store {

// Does this node's part in the layout that is being encoded. It sends its manifest to the nodes
// that hold its parity, and computes each parity that it holds itself once it has the manifests of
// all the lanes. A manifest also shows that its owner is ready to supply its column.
class Encoder {
 public:
  explicit Encoder(const ServerContext& context) : context_(context) {}

  void on_manifest(Manifest manifest);
  // Call it after any change to the watermarks, the view or the holdings.
  void advance();
  // The layout that is being encoded, if this node's part in it is complete.
  [[nodiscard]] DecisionId encoded() const { return is_complete_ ? layout_ : DecisionId{}; }

 private:
  struct Pending {
    ParitySet set;
    Parity parity;
    std::uint64_t done = 0;
    Chains::TaskId task = 0;
  };

  void stop();
  [[nodiscard]] bool begin(const Layout& layout);
  [[nodiscard]] bool is_verified(const Manifest& manifest);
  void compute(std::list<Pending>::iterator pending);
  void on_end(std::list<Pending>::iterator pending, std::optional<Chains::Break> broken);

  const ServerContext& context_;
  DecisionId layout_;  // Empty while there is none to work on.
  bool is_complete_ = false;
  std::list<Pending> pending_;
  DecisionId checked_for_;
  std::size_t checks_left_ = 0;
  Timer retry_{context_.loop, context_.note_change};
};

}  // namespace tocsin::store
