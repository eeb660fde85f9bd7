#include "agent/protect/departure_check.hpp"

#include <algorithm>
#include <ranges>

#include "agent/protect/roster.hpp"

namespace tocsin::agent {
namespace {

// The ranks stay parked meanwhile, and hosts are mostly alike: if so many lack room, all do.
constexpr int proposal_count_max = 4;
// More than the deadlines of the checks that have their own, after which another host is tried.
constexpr Duration answer_patience_min = 15s;

}  // namespace

std::optional<std::string> DepartureCheck::refusal_of(const Move& move) {
  if (!room_.placement().has_ranks(context_.settings.self))
    return store_.is_indispensable() ? no_room_excuse : "";
  if (!inquiry_ || inquiry_->move.version != move.version ||
      inquiry_->move.leavers.empty() != move.leavers.empty() ||
      inquiry_->before.seat_count() != context_.settings.nodes.size())
    begin(move);
  return inquiry_->refusal;
}

std::vector<NodeId> DepartureCheck::passed_over() const {
  if (!inquiry_ || inquiry_->refusal != "") return {};
  const auto hosts = inquiry_->objections | std::views::keys;
  return {hosts.begin(), hosts.end()};
}

std::vector<checkpoints::Bequest> DepartureCheck::bequests() const {
  if (!inquiry_ || !inquiry_->proposed) return {};
  const Roster world{context_.settings.rank_count};
  std::vector<checkpoints::Bequest> bequests;
  for (const auto& block : inquiry_->before.blocks_on(context_.settings.self)) {
    const std::uint32_t last_rank = block.first_rank + block.count - 1;
    const NodeId heir = inquiry_->proposed->host_of(block.node);
    bequests.push_back({{block.first_rank, last_rank}, heir});
    bequests.push_back(
        {{world.still_shard_of(block.first_rank), world.still_shard_of(last_rank)}, heir});
  }
  return bequests;
}

void DepartureCheck::forget() {
  if (inquiry_ && !inquiry_->refusal) end_trials();
  inquiry_.reset();
  next_step_.stop();
}

void DepartureCheck::begin(const Move& move) {
  forget();
  inquiry_ = Inquiry{move, room_.placement().with_seats(context_.settings.nodes.size())};
  const NodeId self = context_.settings.self;
  ArrivalQuery query{.version = move.version};
  if (move.version)
    query.notes_shards = Roster::notes_shards_on(self, inquiry_->before, move.version.shard_count);
  if (const store::Confirmed known = store_.confirmed(); move.version == known.in_memory.version)
    query.image_in_folder = known.footprint.shard_in_folder;
  ask_all([&](NodeId, std::uint64_t number) {
    query.number = number;
    return query;
  });
}

std::vector<NodeId> DepartureCheck::staying_hosts() const {
  std::vector<NodeId> hosts;
  for (std::size_t seat = 0; seat < inquiry_->before.seat_count(); ++seat) {
    const NodeId host = node_at(seat);
    if (host != context_.settings.self && !context_.node.is_evicted(host) &&
        std::ranges::count(inquiry_->move.leavers, host) == 0)
      hosts.push_back(host);
  }
  return hosts;
}

void DepartureCheck::ask_all(const std::function<AgentMessage(NodeId, std::uint64_t)>& query_for) {
  ++last_number_;
  deadline_.start(std::max(context_.settings.outage_timeout, answer_patience_min));
  for (const NodeId host : staying_hosts()) {
    inquiry_->awaited.insert(host);
    context_.node.send(host, wire::encode(query_for(host, last_number_)));
  }
  if (inquiry_->awaited.empty()) next_step_.start(Duration::zero());
}

void DepartureCheck::on_verdict(NodeId from, const MoveVerdict& verdict) {
  if (!inquiry_ || verdict.number != last_number_ || inquiry_->awaited.erase(from) == 0) return;
  if (!verdict.objection.empty() && !inquiry_->is_vetoed) {
    inquiry_->objections[from] = inquiry_->last_objection = verdict.objection;
    inquiry_->is_vetoed = verdict.is_veto;
  }
  if (inquiry_->awaited.empty()) next_step_.start(Duration::zero());
}

// The rollback after a move would wait for that host too, so it cannot just be passed over.
void DepartureCheck::on_deadline() {
  if (!inquiry_ || inquiry_->awaited.empty()) return;
  const NodeId silent = *std::exchange(inquiry_->awaited, {}).begin();
  conclude("a disk does not answer on " + context_.describe(silent));
}

void DepartureCheck::on_all_answered() {
  const Inquiry& inquiry = *inquiry_;
  if (inquiry.is_vetoed) return conclude(inquiry.last_objection);
  if (staying_hosts().empty()) return conclude("its ranks have nowhere to go");

  const protocol::Placement after = predict();
  std::vector<NodeId> heirs;
  for (const protocol::Placement::Block& block : inquiry.before.blocks_on(context_.settings.self)) {
    const NodeId heir = after.host_of(block.node);
    // It is chosen only if all others have been passed over too.
    if (inquiry.objections.contains(heir)) return conclude(inquiry.objections.at(heir));
    if (heir != block.host) heirs.push_back(heir);
  }
  if (heirs.empty()) {
    for (const auto& [host, objection] : inquiry.objections | std::views::reverse) {
      if (!after.has_ranks(host)) return conclude(objection);
    }
    return conclude("no idle node may be given ranks");
  }
  if (after != inquiry.proposed) {
    return inquiry.proposal_count < proposal_count_max || inquiry.objections.empty()
               ? propose(after, heirs)
               : conclude(inquiry.last_objection);
  }
  // An heir of another leaver has objected, and nobody can stand in for it.
  for (const auto& [host, objection] : inquiry.objections) {
    if (after.blocks_on(host) != inquiry.before.blocks_on(host) && after.has_ranks(host))
      return conclude(objection);
  }
  const bool goes_by_estimate = !inquiry.move.tries_room && !inquiry.move.leavers.empty();
  conclude(goes_by_estimate && store_.is_indispensable() ? no_room_excuse : "");
}

protocol::Placement DepartureCheck::predict() const {
  const protocol::Placement& before = inquiry_->before;
  const std::vector<NodeId>& leavers = inquiry_->move.leavers;
  std::set<NodeId> unavailable(leavers.begin(), leavers.end());
  for (std::size_t seat = 0; seat < before.seat_count(); ++seat) {
    if (context_.node.is_evicted(node_at(seat))) unavailable.insert(node_at(seat));
  }
  // An exclusion may lapse when the job has fewer hosts.
  std::set<NodeId> passed_over;
  for (const protocol::Exclusion* each : exclusions_.in_force()) passed_over.insert(each->host);
  for (const NodeId host : inquiry_->objections | std::views::keys) passed_over.insert(host);
  if (!leavers.empty())
    return before.without(unavailable, {}, shared_machines(context_.settings), passed_over);
  unavailable.merge(passed_over);
  protocol::Placement after = before;
  for (const NodeId host : inquiry_->move.relieved_first)
    after = after.relieving(host, unavailable);
  return after.relieving(context_.settings.self, unavailable);
}

void DepartureCheck::propose(const protocol::Placement& after, const std::vector<NodeId>& heirs) {
  const protocol::Placement& before = inquiry_->before;
  inquiry_->proposed = after;
  ++inquiry_->proposal_count;
  MoveQuery query{.heirs = heirs, .tries_room = inquiry_->move.tries_room};
  std::vector<std::uint64_t> sizes;
  for (std::size_t seat = 0; seat < before.seat_count(); ++seat) {
    query.ranks_max_now = std::max(query.ranks_max_now, before.ranks_on(node_at(seat)).size());
    sizes.push_back(room_.load_on(node_at(seat), after).stored);
  }
  std::ranges::sort(sizes, std::greater());
  ask_all([&](NodeId host, std::uint64_t number) {
    const std::uint64_t memory = room_.load_on(host, after).memory;
    const std::uint64_t bytes = room_.load_on(host, after).stored;
    const std::uint64_t memory_before = room_.load_on(host, before).memory;
    query.number = number;
    query.load = {.bytes = bytes,
                  .shards = after.ranks_on(host).size(),
                  .others_bytes_max = sizes[bytes == sizes[0] ? 1 : 0],
                  .more_memory = memory_before > 0 ? memory - std::min(memory, memory_before) : 0};
    return query;
  });
}

void DepartureCheck::conclude(const std::string& refusal) {
  inquiry_->refusal = refusal;
  end_trials();
  on_done_();
}

void DepartureCheck::end_trials() {
  if (!inquiry_->move.tries_room || !inquiry_->proposed) return;
  for (const NodeId host : staying_hosts())
    context_.node.send(host, wire::encode(AgentMessage{MoveChecked{}}));
}

}  // namespace tocsin::agent
