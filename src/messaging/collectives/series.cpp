#include "messaging/collectives/series.hpp"

#include <algorithm>
#include <numeric>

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

}  // namespace

Layout Series::lay_out(int first, std::size_t count) const {
  return {context_.members(), places(first, count),
          context_.local_offset() + context_.rank() - first};
}

const Layout& Series::make_local() {
  return local_.emplace(lay_out(context_.local_offset(), context_.local()->size()));
}

const Layout& Series::everyone() {
  if (!context_.remote()) return local();
  if (!everyone_) everyone_.emplace(lay_out(0, context_.members().size()));
  return *everyone_;
}

Team Series::remote() {
  if (remote_.empty()) remote_ = places(context_.remote_offset(), context_.remote()->size());
  return {remote_, context_.rank()};
}

Pool* Series::pool() {
  if (!pool_ && !context_.remote() && local().node().size() > 1) {
    pool_ = std::make_unique<Pool>(context_, local());
  }
  return pool_.get();
}

Series::Number Series::open() {
  open_.push_back(next_);
  return next_++;
}

std::optional<Status> Series::find_obstacle(Number number) const {
  if (context_.revoked()) return Status::revocation();
  if (breach_ && !before(number, breach_->number)) return Status::death_of(breach_->process);
  for (const ProcessId dead : context_.failed()) {
    if (!had_finished(dead, number)) return Status::death_of(dead);
  }
  return std::nullopt;
}

bool Series::had_finished(ProcessId dead, Number number) const {
  return std::ranges::any_of(context_.engine().last_words(dead), [&](CollectivesDone done) {
    return done.group == context_.key() && done.count != 0 && before(number, done.count);
  });
}

void Series::close(Number number, const Status& status) {
  open_.erase(std::ranges::find(open_, number));
  if (status.failure == Failure::revoked) return;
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
