#pragma once

#include <cstdint>
#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "base/agreement_terms.hpp"
#include "base/death.hpp"
#include "base/ids.hpp"
#include "sim/machine.hpp"

namespace tocsin::sim {

class Cluster;

using Members = std::vector<ProcessId>;

// A process, as far as its agent can tell: what it writes to its channel, and what it reads on the
// board. Calls on a dead one do nothing.
class Rank {
 public:
  using Ticket = std::uint64_t;
  using OnDecided = std::function<void(const Decision&)>;

  Rank(Cluster& cluster, ProcessId id) : cluster_(cluster), id_(id) {}

  void revoke(GroupKey group);
  void kill(const LastWords& last_words = {});

  Ticket begin_creation();
  // Every live member must have begun the creation.
  void request_key(const Members& members, std::function<void(GroupKey)> on_lent);
  void end_creation(Ticket ticket, std::optional<GroupKey> joined);
  void free(GroupKey group);

  // A shrink is a creation too, which this begins and ends.
  void agree(const AgreementKey& key, const Members& members, const Vote& vote,
             OnDecided on_decided = {});

  [[nodiscard]] ProcessId id() const { return id_; }
  [[nodiscard]] bool was_killed() const { return was_killed_; }
  [[nodiscard]] bool is_alive() const { return !was_killed_ && machine().is_alive(); }
  [[nodiscard]] bool holds(GroupKey group) const { return groups_.contains(group); }
  [[nodiscard]] const std::set<GroupKey>& groups() const { return groups_; }
  [[nodiscard]] bool sees_revoked(GroupKey group) const { return machine().is_revoked(group); }
  [[nodiscard]] bool knows_dead(ProcessId other) const { return machine().node().is_dead(other); }
  // Some agreement that it has voted in and has no answer to.
  [[nodiscard]] std::optional<AgreementKey> awaited_agreement() const;

  // For the agent.
  void drain_channel();
  void on_decided(const AgreementKey& key, const Decision& decision);

 private:
  struct Ballot {
    std::optional<Ticket> creation;
    OnDecided on_decided;
  };

  [[nodiscard]] Machine& machine() const;
  void request(Machine::Input input);

  Cluster& cluster_;
  ProcessId id_;
  bool was_killed_ = false;
  Ticket tickets_issued_ = 0;
  std::vector<Machine::Input> channel_;
  std::set<GroupKey> groups_{world_group(0)};
  std::map<AgreementKey, Ballot> ballots_;
};

}  // namespace tocsin::sim
