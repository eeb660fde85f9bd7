#include "agent/protect/arrival_checks.hpp"

#include <algorithm>

#include "agent/limits.hpp"
#include "agent/protect/node_notes.hpp"
#include "store/memory/spare_memory.hpp"

namespace tocsin::agent {
namespace {

// A host whose file server has stalled must not keep the job parked, since it may be only a spare.
constexpr Duration code_check_patience = 10s;

std::string find_lack(const MoveQuery& query) {
  const std::size_t ranks = query.load.shards;
  // The estimate is generous, so it is not held against as many ranks as some host runs already.
  if (ranks > query.ranks_max_now &&
      descriptor_limit() < descriptors_needed(ranks) + descriptors_for_checkpoints(ranks))
    return "the node that would take over its ranks has too few file descriptors (see `ulimit -n`)";
  const std::int64_t memory = store::memory_limit();
  if (memory > 0 && std::cmp_greater(query.load.bytes, memory))
    return "the node that would take over its ranks has too little memory for them";
  return "";
}

}  // namespace

void ArrivalChecks::on_query(NodeId from, const ArrivalQuery& query, Program& program) {
  declined_.erase(from);
  const auto unless_unfit = [=, this](std::function<void()> next) {
    return [=, this, next = std::move(next)](const std::string& objection) {
      objection.empty() ? next() : answer(from, {query.number, objection});
    };
  };
  const Handler on_files =
      unless_unfit([=, this, &program] { check_code(from, query.number, program); });
  check_image(query, unless_unfit([=, this] { check_files(query, on_files); }));
}

// This only finds the image's file, and reads none of it.
void ArrivalChecks::check_image(const ArrivalQuery& query, const Handler& done) {
  if (!query.image_in_folder) return done("");
  store_.fetch({query.version, *query.image_in_folder}, false, lifetime_,
               [done](const ImageStore::Shard&, const std::string& error) { done(error); });
}

void ArrivalChecks::check_files(const ArrivalQuery& query, const Handler& done) {
  if (query.notes_shards.empty()) return done("");
  fetch_notes(store_, query.version, query.notes_shards, lifetime_,
              [this, done](const std::vector<NodeNotes>& notes, const std::string& error) {
                error.empty() ? files_.check_arrival(notes, lifetime_, done) : done(error);
              });
}

// After a move all ranks start again, which none does where the job's code has changed.
void ArrivalChecks::check_code(NodeId from, std::uint64_t number, Program& program) {
  const auto give_up = [=, this] {
    answer(from, {number, "the file system with the job's code does not answer on another node"});
  };
  code_deadlines_.erase(from);
  code_deadlines_.try_emplace(from, context_.loop, give_up)
      .first->second.start(code_check_patience);
  program.plan_start(lifetime_.guard([=, this](const StartPlan& plan) {
    code_deadlines_.erase(from);
    if (plan.refusal.empty()) return answer(from, {number});
    answer(from, {number, "no rank could start again, since " + plan.refusal,
                  room_.placement().has_ranks(context_.settings.self)});
  }));
}

void ArrivalChecks::on_query(NodeId from, const MoveQuery& query) {
  const bool takes_ranks =
      query.load.shards > room_.placement().ranks_on(context_.settings.self).size();
  if (const std::string lack = takes_ranks ? find_lack(query) : ""; !lack.empty())
    return answer(from, {query.number, lack});
  files_.check_parting({from, query.heirs}, lifetime_, [=, this](const std::string& objection) {
    if (!objection.empty() || !query.tries_room)
      return answer(from, {query.number, objection, true});
    trial_.reset();
    trial_asker_ = from;
    trial_ = store_.try_room(query.load, lifetime_, [=, this](bool fits) {
      if (context_.node.is_evicted(from)) return on_checked(from);
      answer(from, {query.number, fits ? "" : no_room_excuse, !takes_ranks});
    });
  });
}

void ArrivalChecks::on_checked(NodeId host) {
  if (host == trial_asker_) trial_.reset();
}

void ArrivalChecks::answer(NodeId asker, const MoveVerdict& verdict) {
  if (!verdict.objection.empty()) declined_.insert(asker);
  context_.node.send(asker, wire::encode(AgentMessage{verdict}));
}

}  // namespace tocsin::agent
