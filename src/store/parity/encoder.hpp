#pragma once

#include <list>

#include "store/context.hpp"
#include "store/parity/parity_plan.hpp"

namespace tocsin::store {

// Does this node's part in the layout that is being encoded. It tells the nodes that hold its
// parity that its column is ready, and computes each parity that it holds itself once all the lanes
// are.
//
// Each holder of a copy fetches it from the owner. In a coded layout the holder of Q asks for each
// block, and the holder of P computes both (see Gatherer). Each sends the other one PartnerReady:
// the holder of P when it has its buffer, and the holder of Q when it has its last block.
class Encoder {
 public:
  explicit Encoder(const ServerContext& context) : context_(context) {}

  void on_column(ColumnReady column);
  void on_partner(const PartnerReady& notice);
  // See Holdings::DamageHandler. A version that has no parity yet cannot be confirmed any more.
  void on_damage(const ShardKey& key) const;
  // Call it after any change to the watermarks, the view or the holdings.
  void advance();
  // The layout that is being encoded, if this node's part in it is complete.
  [[nodiscard]] DecisionId encoded() const { return is_complete_ ? layout_ : DecisionId{}; }

  // The Gatherer::Keeper. Unlike the other calls, it is for any thread that is inside the gate.
  [[nodiscard]] bool keep_p(const Gather& order, std::span<std::byte> sum);

 private:
  struct Pending {
    ParitySet set;
    std::optional<ParityPlan> plan;
    Parity parity;
    std::uint64_t done = 0;
    Chains::TaskId task = 0;
  };
  using Position = std::list<Pending>::iterator;

  void stop();
  [[nodiscard]] bool begin(const Layout& layout);
  [[nodiscard]] bool is_surveyed(const Layout& layout, const Manifest& manifest);
  [[nodiscard]] const Seat& seat() const { return *context_.holdings.find(layout_, context_.self); }
  void compute(Position pending);
  [[nodiscard]] bool prepare(Pending& pending);
  [[nodiscard]] bool store_block(Parity& parity, const DecisionId& base, std::uint64_t offset,
                                 std::span<std::byte> sum) const;
  void on_end(Position pending, std::optional<Chains::Break> broken);

  const ServerContext& context_;
  // Workers read these two, so they change only while the gate is closed.
  DecisionId layout_;  // Empty while there is none to work on.
  std::list<Pending> pending_;
  bool is_complete_ = false;
  DecisionId surveyed_for_;
  std::optional<ColumnChanges> survey_;  // Empty while it runs.
  Timer retry_{context_.loop, context_.note_change};
};

}  // namespace tocsin::store
