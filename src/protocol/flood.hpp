#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "base/death.hpp"
#include "base/ids.hpp"
#include "protocol/facts.hpp"

namespace tocsin::protocol {

// Spreads facts to every node. A node forwards a fact only on first sight, so it costs at most one
// notice each way on each overlay link, whether one node started it or all did.
//
// Why nobody is missed: links deliver whatever they accept, and each neighbor has either told us a
// fact, been sent it, or is marked to be sent everything. So a fact that one survivor knows crosses
// every link between survivors, and evictions keep those links a connected graph.
class Flood {
 public:
  // Where notices go.
  class Outlet {
   public:
    virtual void send_notice(std::span<const NodeId> to, const Fact& fact) = 0;
    // How many bytes of notices for that node have not even been sent once.
    [[nodiscard]] virtual std::size_t notice_backlog(NodeId to) const = 0;

   protected:
    ~Outlet() = default;
  };

  explicit Flood(std::span<const NodeId> neighbors);

  // `from` is whoever told us, or this node. True on first sight.
  bool learn(NodeId from, const Fact& fact);
  // New neighbors are sent everything: an evicted forwarder may have been their only source.
  void set_neighbors(std::span<const NodeId> neighbors);
  std::vector<Death> forget_deaths_on(NodeId node) { return facts_.forget_deaths_on(node); }

  void flush(Outlet& outlet);
  [[nodiscard]] bool wants_flush(const Outlet& outlet) const;

  [[nodiscard]] const Facts& facts() const { return facts_; }

 private:
  struct Neighbor {
    NodeId node{};
    bool is_owed_everything = false;
  };
  struct News {
    Fact fact;
    std::vector<NodeId> told_by;
  };

  void forward_news(Outlet& outlet);

  Facts facts_;
  std::vector<Neighbor> neighbors_;
  std::vector<News> news_;  // Since the last flush.
};

}  // namespace tocsin::protocol
