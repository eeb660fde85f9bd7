#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "agent/children/program.hpp"
#include "agent/messages.hpp"
#include "agent/protect/file_rollback.hpp"
#include "agent/protect/image_store.hpp"
#include "agent/protect/room_for_ranks.hpp"

namespace tocsin::agent {

// Why a host may not leave, if a trial of the room or the store's own estimate says so.
inline constexpr const char* no_room_excuse =
    "the others would have no room for checkpoints (see --checkpoint-memory and "
    "--checkpoint-spill)";

// Answers the questions of a host that wants to give up its ranks (departure_check.hpp).
class ArrivalChecks {
 public:
  ArrivalChecks(const AgentContext& context, ImageStore& store, FileRollback& files,
                const RoomForRanks& room)
      : context_(context), store_(store), files_(files), room_(room) {}

  void on_query(NodeId from, const ArrivalQuery& query, Program& program);
  void on_query(NodeId from, const MoveQuery& query);
  void answer(NodeId asker, const MoveVerdict& verdict);
  // That host has finished its check, or has been evicted.
  void on_checked(NodeId host);

  // The hosts whose ranks this one could not take, when they last asked.
  [[nodiscard]] const std::set<NodeId>& declined() const { return declined_; }
  void forget_refusals(auto is_stale) { std::erase_if(declined_, is_stale); }

 private:
  using Handler = std::function<void(const std::string& objection)>;

  void check_image(const ArrivalQuery& query, const Handler& done);
  void check_files(const ArrivalQuery& query, const Handler& done);
  void check_code(NodeId from, std::uint64_t number, Program& program);

  const AgentContext& context_;
  ImageStore& store_;
  FileRollback& files_;
  const RoomForRanks& room_;

  std::set<NodeId> declined_;
  std::map<NodeId, Timer> code_deadlines_;  // By the host that has asked.
  ImageStore::RoomTrial trial_;
  NodeId trial_asker_{};
  Lifetime lifetime_;
};

}  // namespace tocsin::agent
