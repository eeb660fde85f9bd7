#include "agent/status/server.hpp"

#include "agent/children/process_table.hpp"
#include "agent/network/connector.hpp"
#include "base/error.hpp"

namespace tocsin::agent::status {
namespace {

constexpr std::size_t clients_max = 16;
constexpr Duration client_timeout = 10s;
constexpr Duration stacks_timeout = 2min;  // Debug information may be large.
constexpr std::size_t query_size_max = 128;

JobInfo job_info_of(const AgentSettings& settings) {
  JobInfo job_info{settings.command, settings.rank_count};
  for (const NodeAddress& node : settings.nodes) job_info.nodes.push_back(NodeEndpoint::of(node));
  return job_info;
}

}  // namespace

StatusServer::StatusServer(const AgentContext& context, std::function<NodeSnapshot()> take_snapshot,
                           CommandHandler obey)
    : context_(context),
      take_snapshot_(std::move(take_snapshot)),
      obey_(std::move(obey)),
      authenticator_(status_key(context.settings.key)),
      discovery_(loop_, context.settings),
      // If a resource runs out, the clients are dropped and the job is unaffected.
      worker_(loop_, "status", {.on_error = [this](const Error&) { clients_.clear(); }}) {}

void StatusServer::on_unknown_frame(ByteView frame, Descriptor socket) {
  const std::optional<Nonce> hello = authenticator_.open_hello(frame);
  if (!hello || pending_clients_ >= clients_max) return abandon(std::move(socket));
  ++pending_clients_;
  agent_tasks_.emplace_back([this, hello, held = std::make_shared<Descriptor>(std::move(socket))] {
    loop_.post([this, hello, held] {
      --pending_clients_;
      admit(std::move(*held), *hello);
    });
  });
}

void StatusServer::catch_up() {
  for (const std::function<void()>& task : agent_tasks_) task();
  agent_tasks_.clear();
}

StatusServer::ClientConnection::ClientConnection(StatusServer& server, std::uint64_t number,
                                                 Descriptor socket, Nonce hello)
    : session{hello, StatusAuthenticator::draw_nonce()},
      stream(server.loop_, std::move(socket), query_size_max,
             std::bind_front(&StatusServer::on_message, &server, number)),
      timeout(server.loop_, [&server, number] { server.clients_.erase(number); }) {
  stream.send(session.challenge);
  timeout.start(client_timeout);
}

void StatusServer::admit(Descriptor socket, Nonce hello) {
  if (clients_.size() == clients_max) clients_.erase(clients_.begin());
  const std::uint64_t number = ++last_client_;
  clients_.try_emplace(number, *this, number, std::move(socket), hello);
}

void StatusServer::on_message(std::uint64_t number, const std::optional<Bytes>& message) {
  ClientConnection& client = clients_.at(number);
  const std::optional<ByteView> query =
      message ? authenticator_.open(StatusAuthenticator::Step::query, client.session, *message)
              : std::nullopt;
  if (!query || std::exchange(client.has_asked, true)) {
    clients_.erase(number);
    return;
  }
  const Query asked = wire::decode<Query>(*query).value_or(Query{});
  if (asked.wants_stacks) client.timeout.start(stacks_timeout);
  context_.loop.post(
      [=, this] { agent_tasks_.emplace_back([=, this] { answer(number, asked); }); });
}

void StatusServer::answer(std::uint64_t number, const Query& query) {
  StatusReply answer{take_snapshot_()};
  if (query.wants_job_info) answer.job_info = job_info_of(context_.settings);
  if (query.command) answer.result = obey_(*query.command);
  std::vector<int> pids(answer.snapshot.processes.size());
  std::ranges::transform(answer.snapshot.processes, pids.begin(), &LiveProcess::pid);
  auto send = [=, this, answer = std::move(answer)](const StackCollector::Stacks& stacks) mutable {
    for (LiveProcess& process : answer.snapshot.processes) {
      if (query.wants_stacks)
        process.stack = stacks.contains(process.pid) ? stacks.at(process.pid) : Stack{"(unknown)"};
    }
    loop_.post([=, this, answer = std::move(answer)]() mutable {
      reply(number, std::move(answer), query.wants_job_info);
    });
  };
  query.wants_stacks ? stacks_.collect(std::move(pids), std::move(send)) : send({});
}

void StatusServer::reply(std::uint64_t number, StatusReply answer, bool with_job_info) {
  const auto found = clients_.find(number);
  if (found == clients_.end()) return;
  for (LiveProcess& process : answer.snapshot.processes) {
    process.stopped = stop_signature(process.pid, context_.watcher).has_value();
  }
  if (!with_job_info) {
    answer.snapshot.placement.clear();
    answer.snapshot.checkpoint_layout = {};
  }
  ClientConnection& client = found->second;
  client.stream.send(
      authenticator_.seal(StatusAuthenticator::Step::reply, client.session, wire::encode(answer)));
}

}  // namespace tocsin::agent::status
