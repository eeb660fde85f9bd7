#include "messaging/rendezvous/ports.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cinttypes>
#include <cstdio>
#include <utility>

namespace tocsin::messaging {
namespace {

const Status no_such_port{.failure = FailureKind::no_such_port};

// Both answers in the exchange are a yes or a no. A no has no words.
Mailbox::Words yes() { return {"yes"}; }
std::string confirmation_of(const std::string& topic) { return topic + " confirmation"; }

std::optional<Status> failure_of(const Communicator& comm) {
  if (comm.revoked()) return Status::revocation();
  if (!comm.failed().empty()) return Status::death_of(comm.failed().front());
  return std::nullopt;
}

// A death, if every process outside `local` that this one knows of has died. After a spawn it may
// have forgotten some, so each death is then reported only once.
std::optional<Status> death_of_last_outsider(const Communicator& local) {
  Engine& engine = local.engine();
  std::vector<ProcessId> outsiders = engine.agent_client().first_processes();
  for (const auto& [id, context] : engine.contexts())
    outsiders.insert(outsiders.end(), context->members().begin(), context->members().end());
  std::erase_if(outsiders, [&](ProcessId each) {
    return local.group()->contains(each) || engine.has_departed(each);
  });
  if (!std::ranges::all_of(outsiders, [&](ProcessId each) { return engine.is_dead(each); }))
    return std::nullopt;
  const bool knows_all = !engine.has_spawned() && !engine.agent_client().startup_info().parent;
  for (const ProcessId dead : outsiders) {
    if (knows_all || !engine.has_told_of(dead)) return Status::death_of(dead);
  }
  return std::nullopt;
}

}  // namespace

Ports::Ports(Mailbox& mailbox)
    : mailbox_(mailbox), first_job_(mailbox.engine().agent_client().startup_info().job) {
  mailbox.serve("connect", [this](ProcessId sender, const Mailbox::Words& words) {
    const auto port = waiting_by_port_.find(words.at(0));
    if (port == waiting_by_port_.end()) return mailbox_.send(sender, words.at(1));
    port->second.push_back({sender, words.at(1)});
  });
}

std::string Ports::own_address() const {
  const Engine& engine = mailbox_.engine();
  const ProcessId self = engine.self();
  return fmt::format("tocsin:{:x}:{}.{}.{}",
                     static_cast<std::uint64_t>(engine.agent_client().startup_info().job),
                     index_of(self.node), self.attempt, self.serial);
}

std::optional<ProcessId> Ports::process_of(const std::string& address) const {
  std::uint64_t job = 0;
  std::uint16_t node = 0;
  ProcessId process;
  if (std::sscanf(address.c_str(), "tocsin:%" SCNx64 ":%" SCNu16 ".%" SCNu16 ".%" SCNu32, &job,
                  &node, &process.attempt, &process.serial) != 4) {
    return std::nullopt;
  }
  process.node = NodeId{node};
  const board::StartupInfo& own = mailbox_.engine().agent_client().startup_info();
  const bool is_of_this_job = JobId{job} == own.job || JobId{job} == first_job_;
  const std::uint32_t seat_count = mailbox_.engine().agent_client().seat_count();
  if (!is_of_this_job || node >= seat_count || process.attempt != own.self.attempt)
    return std::nullopt;
  return process;
}

std::string Ports::open() {
  return waiting_by_port_.try_emplace(own_address() + ':' + mailbox_.new_topic()).first->first;
}

bool Ports::close(const std::string& port) {
  const auto closed = waiting_by_port_.extract(port);
  if (!closed) return false;
  for (const Client& client : closed.mapped()) mailbox_.send(client.process, client.topic);
  return true;
}

void Ports::close_all() {
  while (!waiting_by_port_.empty()) std::ignore = close(waiting_by_port_.begin()->first);
}

OtherLeader Ports::accept(const std::string& port, const Communicator& local) {
  std::size_t deaths_seen = 0;
  std::optional<Status> alone;
  for (;;) {
    // Another thread may close the port during the wait.
    mailbox_.engine().wait_until([&] {
      if (std::exchange(deaths_seen, local.engine().failure_count()) !=
          local.engine().failure_count())
        alone = death_of_last_outsider(local);
      return alone || !waiting_by_port_.contains(port) || !waiting_by_port_[port].empty() ||
             failure_of(local);
    });
    if (!waiting_by_port_.contains(port)) return {no_such_port};
    if (const auto failure = failure_of(local)) return {*failure};
    if (waiting_by_port_[port].empty()) return {*alone};
    const Client client = std::move(waiting_by_port_[port].front());
    waiting_by_port_[port].pop_front();
    mailbox_.send(client.process, client.topic, yes());
    Mailbox::Words answer;
    if (mailbox_.receive(client.process, confirmation_of(client.topic), answer).ok() &&
        answer == yes()) {
      return {.process = client.process, .name = port + ' ' + client.topic};
    }
  }
}

OtherLeader Ports::connect(const std::string& port, const Communicator& local) {
  const std::optional<ProcessId> owner = process_of(port);
  // The two groups of an intercommunicator have no member in common.
  if (!owner || mailbox_.engine().has_departed(*owner) || local.group()->contains(*owner))
    return {no_such_port};
  const std::string topic = mailbox_.new_topic();
  mailbox_.send(*owner, "connect", {port, topic});
  Mailbox::Words answer;
  const Status status = mailbox_.receive(*owner, topic, answer, [&] { return failure_of(local); });
  if (status.ok() && answer != yes()) return {no_such_port};
  mailbox_.send(*owner, confirmation_of(topic), status.ok() ? yes() : Mailbox::Words());
  return {status, *owner, port + ' ' + topic};
}

}  // namespace tocsin::messaging
