#include "messaging/collectives/node_sharing.hpp"

#include <algorithm>
#include <atomic>
#include <utility>

#include "base/error.hpp"
#include "messaging/collectives/algorithms/patterns.hpp"
#include "messaging/collectives/collective.hpp"

namespace tocsin::messaging::collectives {
namespace {

using transport::SharedSegment;

// Each segment costs a mapping, and room in every checkpoint, and a program may have thousands of
// communicators.
constexpr int segments_max = 32;
int segment_count = 0;  // Guarded by the engine's lock.

// The start of a segment. The NodeMemory follows.
struct alignas(128) Header {
  std::atomic<int> ranks_mapped;
};

// After a restore the handle names an old process, which may be only stopped.
struct Offer {
  SharedSegment::SegmentHandle handle;
  std::uint64_t generation = 0;
};

Header& header_of(const SharedSegment& segment) {
  return *reinterpret_cast<Header*>(segment.memory());
}

constexpr std::size_t usual_area_size = 256 << 10;
// Every checkpoint holds the whole segment, even the pages that were never touched.
constexpr std::size_t protected_area_size = 64 << 10;
static_assert(usual_area_size >= NodeMemory::area_size_min(NodeMemory::ranks_max));
static_assert(sizeof(Header) + NodeMemory::bytes_per_rank(usual_area_size) <=
              board::AgreementDecided::memory_per_member);

}  // namespace

std::size_t NodeSharing::area_size() {
  if (!state_.context().engine().agent_client().startup_info().is_protected) return usual_area_size;
  return std::max(protected_area_size, NodeMemory::area_size_min(state_.by_home().node().size()));
}

std::size_t NodeSharing::segment_size() {
  return sizeof(Header) + state_.by_home().node().size() * NodeMemory::bytes_per_rank(area_size());
}

NodeSharing::~NodeSharing() { release(); }

// The memory is for the ranks of one home node, and so they must still run together.
bool NodeSharing::may_share() {
  const Team node = state_.by_home().node();
  return !state_.context().remote() && node.size() > 1 && node.size() <= NodeMemory::ranks_max &&
         std::ranges::includes(state_.local().node().peers, node.peers);
}

void NodeSharing::open_at_once(const Descriptor& file) {
  // There is only one file, so it goes unused on a node with ranks of several home nodes.
  const Team node = state_.by_home().node();
  if (!may_share() || node.size() != state_.local().node().size()) return;
  segment_ = SharedSegment::map(file.get(), segment_size());
  if (!segment_) throw_system_error("map a group's memory");
  open();
}

void NodeSharing::set_up(std::uint32_t next_collective) {
  next_setup_ = never;
  const Layout& layout = state_.by_home();
  if (state_.context().remote() || layout.size() == layout.node_count()) return;
  map_new_segment();

  constexpr std::uint64_t lacks_memory = 1;
  constexpr std::uint64_t lacks_core = 2;
  const board::Board& board = state_.context().engine().agent_client().board();
  std::uint64_t lacking = (!segment_ && layout.node().size() > 1 ? lacks_memory : 0) |
                          (board.oversubscribed() ? lacks_core : 0);
  const Datatype& type = predefined(Predefined::uint64);
  BlockingCollective vote(state_);
  vote.schedule().reduce_with(*Reduction::of(Operator::bitwise_or, type));
  allreduce(vote.schedule(), layout, &lacking, {&lacking, 1, &type});
  if (!vote.run().ok()) return;

  // Every rank has now tried to map its node's segment, so `ranks_mapped` is final.
  if (segment_ && !memory_) {
    segment_->close_handle();
    header_of(*segment_).ranks_mapped == layout.node().size() ? open() : release();
  }
  sharing_.is_on_every_node = (lacking & lacks_memory) == 0 && &layout == &state_.local();
  sharing_.has_core_per_rank = (lacking & lacks_core) == 0;
  if ((lacking & lacks_memory) != 0) next_setup_ = first_setup * next_collective;
}

// Ranks that have nothing to map run an empty collective, to keep their sequence numbers in step.
void NodeSharing::map_new_segment() {
  const Team node = state_.by_home().node();
  const bool takes_part = !memory_ && may_share();
  const bool maps = takes_part && segment_count < segments_max;
  if (maps) {
    is_counted_ = true;
    ++segment_count;
  }

  const Generation& generation = state_.context().engine().agent_client().startup_info().generation;
  Offer offer{.generation = generation};
  if (maps && node.self == 0) segment_ = SharedSegment::make(segment_size());
  if (maps && segment_) offer.handle = segment_->segment_handle();
  const auto fault_in = [&] {
    if (segment_)
      NodeMemory::fault_in_slots(segment_->memory() + sizeof(Header), node.size(), node.self);
  };
  if (node.self == 0) fault_in();
  BlockingCollective announcement(state_);
  if (takes_part) {
    tree_broadcast(announcement.schedule(), state_.by_home().node_tree(0, radix_for(sizeof offer)),
                   writable_buffer_of(std::as_writable_bytes(std::span(&offer, 1))));
  }
  if (!announcement.run().ok()) return;  // Whatever has failed this fails the vote too.

  if (maps && node.self != 0 && offer.generation == generation)
    segment_ = SharedSegment::join(offer.handle, segment_size());
  if (node.self != 0) fault_in();
  if (maps) segment_ ? void(++header_of(*segment_).ranks_mapped) : release();
}

void NodeSharing::open() {
  const Team node = state_.by_home().node();
  NodeMemory::Doorbells& doorbells = *this;
  memory_ = std::make_unique<NodeMemory>(segment_->memory() + sizeof(Header), area_size(),
                                         node.size(), node.self, doorbells);
  sharing_.node_size = node.size();
}

void NodeSharing::release() {
  segment_.reset();
  if (std::exchange(is_counted_, false)) --segment_count;
}

bool NodeSharing::is_own_armed() const {
  return state_.context().engine().agent_client().slot().doorbell.is_armed();
}

void NodeSharing::ring(int index) {
  const Context& context = state_.context();
  context.engine().wake(context.members()[state_.by_home().node()[index]]);
}

}  // namespace tocsin::messaging::collectives
