#include "agent/protocol_events.hpp"

#include "agent/job/wording.hpp"
#include "agent/protect/host_vote.hpp"
#include "base/overloaded.hpp"

namespace tocsin::agent {
namespace {

std::int64_t number(std::uint64_t value) { return static_cast<std::int64_t>(value); }

LogEvent agreement_event(const protocol::Decided& decided) {
  return {"agreement",
          decided.decision.new_group ? "shrink" : "agree",
          {{"group", decided.key.group.id},
           {"epoch", decided.key.group.epoch},
           {"sequence", number(decided.key.sequence)},
           {"dead", number(decided.decision.dead.size())}}};
}

}  // namespace

void log_event(const AgentContext& context, const protocol::Placement& placement,
               const protocol::Event& event, std::int64_t time_ns) {
  const auto record = [&](LogEvent line) { context.log.record(std::move(line), time_ns); };
  const auto handle = Overloaded{
      [&](const protocol::Revoked& revoked) {
        record({"revoke",
                "a member revoked the group",
                {{"group", revoked.group.id}, {"epoch", revoked.group.epoch}}});
      },
      [&](const protocol::Died& died) {
        LogEvent line{"death_notice", "its agent reported it"};
        describe(died.death.process, placement.rank_of(died.death.process), line);
        record(std::move(line));
      },
      [&](const protocol::ViewChanged& change) {
        for (const auto& [node, claim] : change.admissions) {
          record(
              {"admission",
               "it asked to join",
               {{"subject", number(index_of(node))}, {"view", change.view}, {"name", claim.name}}});
        }
        for (const protocol::Eviction& eviction : change.evictions) {
          const std::vector<std::uint32_t> ranks = placement.ranks_on(eviction.node);
          record({"eviction",
                  std::string(in_words(eviction.cause)),
                  {{"subject", number(index_of(eviction.node))},
                   {"view", change.view},
                   {"ranks", std::vector<std::int64_t>(ranks.begin(), ranks.end())}}});
        }
      },
      [&](const protocol::SuspicionChanged& change) {
        record({change.suspected ? "suspicion" : "suspicion_cleared",
                change.suspected ? "it has not been heard from" : "it was heard from again",
                {{"subject", number(index_of(change.node))}}});
      },
      [&](const protocol::TrafficHeld& held) {
        const bool is_held = held.until != Instant();
        record({is_held ? "hold" : "hold_ended",
                is_held ? "a port loses packets, and is tested without the job's traffic"
                        : "the port was only full"});
      },
      [&](const protocol::Decided& decided) {
        if (decided.key.group == agents_group || is_checkpoint_group(decided.key.group) ||
            is_conference_group(decided.key.group))
          return;
        LogEvent line = agreement_event(decided);
        describe(decided.process, placement.rank_of(decided.process), line);
        record(std::move(line));
      },
      [](const auto&) {},
  };
  std::visit(handle, event);
}

void log_counters(const AgentContext& context) {
  const protocol::Counters& counters = context.node.counters();
  context.log.record({"counters",
                      "the agent is exiting",
                      {{"datagrams_sent", number(counters.datagrams_sent)},
                       {"bytes_sent", number(counters.bytes_sent)},
                       {"datagrams_received", number(counters.datagrams_received)},
                       {"datagrams_rejected", number(counters.datagrams_rejected)},
                       {"datagrams_repeated", number(counters.datagrams_repeated)},
                       {"datagrams_fenced", number(counters.datagrams_fenced)},
                       {"revoke_notices_sent", number(counters.revoke_notices_sent)},
                       {"death_notices_sent", number(counters.death_notices_sent)},
                       {"announcements", number(counters.announcements)},
                       {"notice_datagrams", number(counters.notice_datagrams)},
                       {"resends", number(counters.resends)},
                       {"acknowledgements", number(counters.acknowledgements)}}});
}

}  // namespace tocsin::agent
