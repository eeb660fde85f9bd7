#include "launch/supervisor/shared_agent_state.hpp"

#include <algorithm>
#include <new>

#include "base/error.hpp"
#include "protocol/membership/messages.hpp"

namespace tocsin::launch {

SharedAgentState::SharedAgentState(const agent::AgentSettings& job)
    : page_size_(std::max(
          protocol::paxos::SavedAcceptorState::size_max(job.nodes.size()),
          wire::encode(
              agent::NodeExit{.evicted = std::vector(job.nodes.size(), node_at(job.nodes.size()))})
              .size())),
      memory_(Mapping::shared_with_children(sizeof(Header) + 3 * page_size_)) {
  if (!memory_) throw_system_error("map memory");
  header_ = new (memory_.bytes().data()) Header{};
}

void SharedAgentState::save_acceptor_state(ByteView saved_state) {
  TOCSIN_ASSERT(saved_state.size() <= page_size_);
  const std::size_t spare = 1 - header_->current_page;
  std::ranges::copy(saved_state, page(spare).begin());
  header_->state_sizes[spare] = saved_state.size();
  header_->current_page = spare;
}

ByteView SharedAgentState::saved_state() const {
  return page(header_->current_page).first(header_->state_sizes[header_->current_page]);
}

void SharedAgentState::write_outcome(const agent::NodeExit& outcome) {
  const Bytes encoded = wire::encode(outcome);
  TOCSIN_ASSERT(encoded.size() <= page_size_);
  std::ranges::copy(encoded, page(2).begin());
  header_->outcome_size = encoded.size();
}

std::optional<agent::NodeExit> SharedAgentState::outcome() const {
  return wire::decode<agent::NodeExit>(page(2).first(header_->outcome_size));
}

std::span<std::byte> SharedAgentState::page(std::size_t index) const {
  return memory_.bytes().subspan(sizeof(Header) + index * page_size_, page_size_);
}

}  // namespace tocsin::launch
