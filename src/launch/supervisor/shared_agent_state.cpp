#include "launch/supervisor/shared_agent_state.hpp"

#include <algorithm>
#include <new>

#include "base/error.hpp"
#include "protocol/membership/messages.hpp"

namespace tocsin::launch {

SharedAgentState::SharedAgentState(const agent::AgentSettings& job)
    : page_size_(protocol::paxos::SavedAcceptorState::size_max(job.nodes.size())),
      memory_(Mapping::shared_with_children(sizeof(Header) + 2 * page_size_)) {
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

void SharedAgentState::write_outcome(agent::NodeExit outcome) {
  header_->outcome = outcome;
  header_->has_outcome = true;
}

std::optional<agent::NodeExit> SharedAgentState::outcome() const {
  return header_->has_outcome ? std::optional(header_->outcome) : std::nullopt;
}

std::span<std::byte> SharedAgentState::page(std::size_t index) const {
  return memory_.bytes().subspan(sizeof(Header) + index * page_size_, page_size_);
}

}  // namespace tocsin::launch
