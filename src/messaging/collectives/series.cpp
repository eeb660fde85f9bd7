#include "messaging/collectives/series.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

#include "messaging/engine/engine.hpp"

namespace tocsin::messaging::collectives {
namespace {

std::vector<int> places(int first, std::size_t count) {
  std::vector<int> all(count);
  std::iota(all.begin(), all.end(), first);
  return all;
}

// A long run makes more collectives than 32 bits can number, so numbers wrap around.
bool before(std::uint32_t one, std::uint32_t other) {
  return static_cast<std::int32_t>(one - other) < 0;
}

// A program may try again with the same tag once it has left the dead out. Mixing in who takes part
// keeps the leftovers of the first try from matching the second.
int tag_for(std::span<const int> peers, int tag) {
  std::uint64_t mixed = static_cast<std::uint64_t>(tag);
  for (const int peer : peers) mixed = (mixed ^ mixed >> 29) * 0x9e3779b97f4a7c15 + peer + 1;
  return static_cast<int>((mixed * 0x9e3779b97f4a7c15) >> 33);
}

}  // namespace

Series::Series(Context& context, std::vector<int> peers, int tag)
    : context_(context), own_tag_(tag_for(peers, tag)) {
  local_.emplace(among(std::move(peers)));
}

Layout Series::among(std::vector<int> peers) const {
  const int place = context_.local_offset() + context_.rank();
  const auto self = static_cast<int>(std::ranges::find(peers, place) - peers.begin());
  return {context_.members(), std::move(peers), self};
}

const Layout& Series::make_local() {
  return local_.emplace(among(places(context_.local_offset(), context_.local()->size())));
}

const Layout& Series::everyone() {
  if (!context_.remote()) return local();
  if (!everyone_) everyone_.emplace(among(places(0, context_.members().size())));
  return *everyone_;
}

Team Series::remote() {
  if (remote_.empty()) remote_ = places(context_.remote_offset(), context_.remote()->size());
  return {remote_, context_.rank()};
}

Series::Number Series::open() {
  open_.push_back(next_);
  return next_++;
}

std::optional<Status> Series::find_obstacle(Number number) const {
  if (context_.revoked()) return Status::revocation();
  if (breach_ && !before(number, breach_->number)) return Status::death_of(breach_->process);
  for (const ProcessId dead : context_.failed()) {
    const auto is_dead = [&](int peer) { return context_.members()[peer] == dead; };
    const bool takes_part = !own_tag_ || std::ranges::any_of(local_->all().peers, is_dead);
    if (takes_part && !had_finished(dead, number)) return Status::death_of(dead);
  }
  return std::nullopt;
}

bool Series::had_finished(ProcessId dead, Number number) const {
  return !own_tag_ &&
         std::ranges::any_of(context_.engine().last_words(dead), [&](CollectivesDone done) {
           return done.group == context_.key() && done.count != 0 && before(number, done.count);
         });
}

void Series::close(Number number, const Status& status) {
  open_.erase(std::ranges::find(open_, number));
  if (own_tag_ || status.failure == Failure::revoked) return;
  board::Attachment& attachment = context_.engine().attachment();

  if (status.failure == Failure::process_failed && (!breach_ || before(number, breach_->number))) {
    breach_ = {number, status.failed};
    if (had_finished(status.failed, number)) {
      attachment.send(board::WithdrawLastWords{status.failed});
    }
  }
  if (breach_ && open_.empty()) context_.close(Lane::collective);

  Number finished = open_.empty() ? next_ : open_.front();
  if (breach_ && before(breach_->number, finished)) finished = breach_->number;
  attachment.seat().record({context_.key(), finished});
}

}  // namespace tocsin::messaging::collectives
