#include "messaging/collectives/collective.hpp"

#include <utility>
#include <vector>

#include "messaging/engine/receive.hpp"
#include "messaging/engine/send.hpp"

namespace tocsin::messaging::collectives {
namespace {

// The transfer is declared last, so that it is destroyed before its staging buffer.
struct Outgoing {
  SendBytes data;
  Send transfer;
};
struct Incoming {
  ReceiveBytes data;
  std::size_t size_min = 0;
  Receive transfer;
};

// The transfers in progress, oldest first, in reusable slots.
template <typename Slot>
class Pending {
 public:
  Slot& push() {
    if (end_ == slots_.size()) slots_.push_back(std::make_unique<Slot>());
    return *slots_[end_++];
  }
  [[nodiscard]] Slot* oldest() const { return first_ < end_ ? slots_[first_].get() : nullptr; }
  void pop() {
    slots_[first_]->data = {};
    if (++first_ == end_) first_ = end_ = 0;
  }
  void abandon() {
    if (end_ > 0) *this = {};
  }

 private:
  std::vector<std::unique_ptr<Slot>> slots_;
  std::size_t first_ = 0;
  std::size_t end_ = 0;
};

}  // namespace

struct Collective::Workspace {
  Schedule schedule;
  Pending<Outgoing> sends;
  Pending<Incoming> receives;
};

// Caches workspaces, so that a collective in a loop allocates nothing. All communicators share the
// cache, since a program may have thousands. Guarded by the engine's lock.
class Collective::WorkspaceCache {
 public:
  static std::unique_ptr<Workspace> take() {
    if (kept().empty()) return std::make_unique<Workspace>();
    auto workspace = std::move(kept().back());
    kept().pop_back();
    return workspace;
  }

  static void give_back(std::unique_ptr<Workspace> workspace) {
    workspace->sends.abandon();
    workspace->receives.abandon();
    if (kept().size() == kept_at_most) return;
    workspace->schedule.clear();
    kept().push_back(std::move(workspace));
  }

 private:
  static constexpr std::size_t kept_at_most = 2;

  // Never destroyed: a program may call MPI from an exit handler.
  static std::vector<std::unique_ptr<Workspace>>& kept() {
    static auto& workspaces = *new std::vector<std::unique_ptr<Workspace>>;
    return workspaces;
  }
};

Collective::Collective(CollectiveState& state, bool is_persistent)
    : state_(state), workspace_(WorkspaceCache::take()), is_persistent_(is_persistent) {}

Collective::~Collective() = default;

Schedule& Collective::schedule() { return workspace_->schedule; }

void Collective::start() {
  Engine& engine = state_.context().engine();
  engine.check_for_faults();
  reopen();
  float_modes_ = FloatModes::current();
  number_ = state_.open();
  refusals_ = state_.refusals_;
  if (const auto blocking_failure = state_.blocking_failure(number_))
    return finish(*blocking_failure);
  advance();
  if (!done()) engine.add(*this);
}

const Status& Collective::start_and_wait() {
  state_.node_sharing().set_up_if_due(state_.next_);
  if (schedule().reduction().is_user_defined()) owner_ = std::this_thread::get_id();
  start();
  Engine& engine = state_.context().engine();
  // A rank that always arrives last at an exchange in shared memory never waits, but its other
  // transfers must still make progress.
  if (done() && number_ % 16 == 0) engine.progress();
  return engine.wait(*this);
}

void Collective::advance() {
  if (has_turn_ || (owner_ && *owner_ != std::this_thread::get_id())) return;
  if (const auto outcome = take_steps()) return finish(*outcome);
  if (has_turn_) return;  // The turn needs the schedule, so only it may end the collective.
  if (const auto blocking_failure = state_.blocking_failure(number_)) finish(*blocking_failure);
}

std::optional<Status> Collective::take_steps() {
  for (;; ++next_step_) {
    const bool at_end = next_step_ == schedule().steps().size();
    if (!at_end && schedule().steps()[next_step_].kind != Step::Kind::wait) {
      if (take(schedule().steps()[next_step_])) continue;
      return outcome_.is_fault() ? std::optional(outcome_) : std::nullopt;
    }
    if (!transfers_settled()) return std::nullopt;
    if (outcome_.is_fault()) return outcome_;
    if (at_end) return schedule().extend() ? take_steps() : outcome_;
  }
}

bool Collective::take(const Step& step) {
  switch (step.kind) {
    case Step::Kind::send: {
      Outgoing& send = workspace_->sends.push();
      send.data.assign(outcome_.ok() ? step.from : step.from.slice(0, 0));
      send.transfer.start(
          state_.context(),
          CollectiveState::address(number_, step.peer,
                                   outcome_.ok() ? signature_of(step) : Signature::spoiled()),
          send.data.bytes(), step.among_many ? SendMode::one_of_many : SendMode::standard);
      break;
    }
    case Step::Kind::receive: {
      Incoming& receive = workspace_->receives.push();
      receive.data.assign(step.to);
      receive.size_min = step.allows_spare_room ? 0 : receive.data.bytes().size();
      receive.transfer.start(state_.context(),
                             CollectiveState::address(number_, step.peer, signature_of(step)),
                             receive.data.bytes());
      break;
    }
    case Step::Kind::copy:
      if (step.from.size() > step.to.size()) outcome_.failure = FailureKind::truncated;
      copy(step.from, step.to);
      break;
    case Step::Kind::combine:
      if (!outcome_.ok()) break;
      if (!may_combine()) {
        await_turn();
        return false;
      }
      float_modes_.run(
          [&] { schedule().reduction().combine(step.from.base, step.right, step.to); });
      break;
    case Step::Kind::node_exchange:
      return exchange_within_node(step);
    case Step::Kind::wait:
      break;
  }
  return true;
}

Signature Collective::signature_of(const Step& step) const {
  return step.signature.with(refusals_.value());
}

bool Collective::exchange_within_node(const Step& step) {
  const NodeExchange& exchange = schedule().exchange_of(step);
  if (const std::optional<ProcessId> dead = state_.fenced_source(exchange)) [[unlikely]] {
    outcome_ = Status::death_of(*dead);
    return false;
  }
  NodeMemory& memory = state_.node_sharing().memory();
  if (!outcome_.ok()) memory.spoil_exchange();
  NodeMemory::Progress progress{};
  float_modes_.run([&] {
    progress = memory.advance(exchange, schedule().reduction(), {number_, signature_of(step)},
                              may_combine());
  });
  if (progress == NodeMemory::Progress::truncated) outcome_.failure = FailureKind::truncated;
  if (progress == NodeMemory::Progress::must_combine) await_turn();
  return progress == NodeMemory::Progress::done || progress == NodeMemory::Progress::truncated;
}

bool Collective::may_combine() {
  return state_.context().engine().may_call_program() || !schedule().reduction().is_user_defined();
}

void Collective::await_turn() {
  has_turn_ = true;
  const auto turn = [this] {
    const std::optional<Status> outcome = take_steps();
    has_turn_ = false;
    if (outcome) finish(*outcome);
  };
  state_.context().engine().ask_for_turn(turn, owner_);
}

bool Collective::transfers_settled() {
  for (auto& receives = workspace_->receives; Incoming* receive = receives.oldest();
       receives.pop()) {
    if (!receive->transfer.done()) return false;
    const Status& status = receive->transfer.status();
    if (!status.ok()) outcome_ = {.failure = status.failure, .failed = status.failed};
    if (status.is_fault()) return true;
    if (outcome_.ok() && status.size < receive->size_min)
      outcome_.failure = FailureKind::mismatched;
    receive->data.deliver(std::min(status.size, receive->data.bytes().size()));
  }
  for (auto& sends = workspace_->sends; Outgoing* send = sends.oldest(); sends.pop()) {
    if (!send->transfer.done()) return false;
    const Status& status = send->transfer.status();
    // A dead peer that had completed this collective no longer needed the message.
    const bool ignorable = status.failure == FailureKind::process_failed &&
                           state_.had_finished(status.failed, number_);
    if (status.is_fault() && !ignorable) {
      outcome_ = status;
      return true;
    }
  }
  return true;
}

void Collective::finish(const Status& status) {
  ListHook<Observer>::unlink();
  if (is_persistent_) {
    workspace_->sends.abandon();
    workspace_->receives.abandon();
    next_step_ = 0;
    outcome_ = {};
  } else {
    WorkspaceCache::give_back(std::move(workspace_));
  }
  state_.close(number_, status);
  complete(status);
}

}  // namespace tocsin::messaging::collectives
