#include "agent/status/desk.hpp"

#include "agent/children/process_table.hpp"
#include "agent/network/connector.hpp"
#include "base/error.hpp"

namespace tocsin::agent::status {
namespace {

constexpr std::size_t visits_max = 16;
constexpr Duration visit_timeout = 10s;
constexpr std::size_t question_size_max = 64;

Directory directory_of(const Settings& settings) {
  Directory directory{settings.command, settings.rank_count};
  for (const NodeAddress& node : settings.nodes) directory.nodes.push_back(Place::of(node));
  return directory;
}

}  // namespace

Desk::Desk(const Context& context, std::function<Snapshot()> take_snapshot)
    : context_(context),
      take_snapshot_(std::move(take_snapshot)),
      credentials_(status_key(context.settings.key)),
      office_(loop_, context.settings),
      // If something runs short, that costs the callers and not the job.
      worker_(loop_, "status", {.on_error = [this](const Error&) { visits_.clear(); }}) {}

void Desk::on_stranger(ByteView frame, Descriptor socket) {
  const std::optional<Credentials::Nonce> knock = credentials_.open_knock(frame);
  if (!knock || at_the_door_ >= visits_max) {
    abandon(std::move(socket));
    return;
  }
  ++at_the_door_;
  chores_.emplace_back([this, knock, held = std::make_shared<Descriptor>(std::move(socket))] {
    loop_.post([this, knock, held] {
      --at_the_door_;
      admit(std::move(*held), *knock);
    });
  });
}

void Desk::catch_up() {
  for (const std::function<void()>& chore : chores_) chore();
  chores_.clear();
}

Desk::Visit::Visit(Desk& desk, std::uint64_t number, Descriptor socket, Credentials::Nonce knock)
    : session{knock, Credentials::draw_nonce()},
      conversation(desk.loop_, std::move(socket), question_size_max,
                   std::bind_front(&Desk::on_message, &desk, number)),
      timeout(desk.loop_, [&desk, number] { desk.visits_.erase(number); }) {
  conversation.send(session.challenge);
  timeout.start(visit_timeout);
}

void Desk::admit(Descriptor socket, Credentials::Nonce knock) {
  if (visits_.size() == visits_max) visits_.erase(visits_.begin());
  const std::uint64_t number = ++last_visit_;
  visits_.try_emplace(number, *this, number, std::move(socket), knock);
}

void Desk::on_message(std::uint64_t number, const std::optional<Bytes>& message) {
  Visit& visit = visits_.at(number);
  const std::optional<ByteView> question =
      message ? credentials_.open(Credentials::Step::question, visit.session, *message)
              : std::nullopt;
  if (!question || std::exchange(visit.has_asked, true)) {
    visits_.erase(number);
    return;
  }
  const bool with_directory = wire::decode<bool>(*question).value_or(false);
  const auto chore = [this, number, with_directory] {
    loop_.post([this, number, with_directory, snapshot = take_snapshot_()]() mutable {
      reply(number, std::move(snapshot), with_directory);
    });
  };
  context_.loop.post([this, chore] { chores_.emplace_back(chore); });
}

void Desk::reply(std::uint64_t number, Snapshot snapshot, bool with_directory) {
  const auto found = visits_.find(number);
  if (found == visits_.end()) return;
  for (LiveProcess& process : snapshot.processes) {
    process.stopped = stop_mark(process.pid).has_value();
  }
  Reply answer{std::move(snapshot)};
  if (with_directory) {
    answer.directory = directory_of(context_.settings);
  } else {
    answer.snapshot.placement.clear();
  }
  Visit& visit = found->second;
  visit.conversation.send(
      credentials_.seal(Credentials::Step::reply, visit.session, wire::encode(answer)));
}

}  // namespace tocsin::agent::status
