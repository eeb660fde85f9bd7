#include "cli/guardian/legacy.hpp"

#include <algorithm>
#include <new>

#include "base/error.hpp"
#include "protocol/membership/messages.hpp"

namespace tocsin::cli {

Legacy::Legacy(const agent::Settings& job)
    : page_size_(protocol::views::Will::size_max(job.nodes.size(), job.max_restarts)),
      memory_(Mapping::shared_with_children(sizeof(Header) + 2 * page_size_)) {
  if (!memory_) throw_system_error("map memory");
  header_ = new (memory_.bytes().data()) Header{};
}

void Legacy::write_will(ByteView will) {
  TOCSIN_ASSERT(will.size() <= page_size_);
  const std::size_t spare = 1 - header_->page_in_force;
  std::ranges::copy(will, page(spare).begin());
  header_->will_sizes[spare] = will.size();
  header_->page_in_force = spare;
}

ByteView Legacy::will() const {
  return page(header_->page_in_force).first(header_->will_sizes[header_->page_in_force]);
}

void Legacy::write_outcome(agent::Outcome outcome) {
  header_->outcome = outcome;
  header_->has_outcome = true;
}

std::optional<agent::Outcome> Legacy::outcome() const {
  return header_->has_outcome ? std::optional(header_->outcome) : std::nullopt;
}

std::span<std::byte> Legacy::page(std::size_t index) const {
  return memory_.bytes().subspan(sizeof(Header) + index * page_size_, page_size_);
}

}  // namespace tocsin::cli
