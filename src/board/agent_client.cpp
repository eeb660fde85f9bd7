#include "board/agent_client.hpp"

#include <dlfcn.h>
#include <fcntl.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/stat.h>

#include <cstdlib>
#include <thread>

#include "base/coarse_clock.hpp"
#include "base/error.hpp"
#include "base/library_descriptor.hpp"
#include "base/mpi_blockers.hpp"
#include "base/same_user_peer.hpp"
#include "board/channel_broker.hpp"
#include "board/checkpoint_channel.hpp"
#include "board/exit_witness.hpp"
#include "board/fatal_signals.hpp"
#include "board/lease_watchdog.hpp"
#include "board/parent_of.hpp"
#include "board/real_pid.hpp"
#include "board/singleton_agent.hpp"
#include "board/wakeups.hpp"
#include "board/write_gate.hpp"

namespace tocsin::board {
namespace {

constexpr const char* agent_gone = "this node's agent is gone, so the process has left the job";

std::optional<ChannelMessage<AgentReply>> receive_reply(Channel& channel) {
  std::optional<ChannelMessage<Bytes>> channel_message = channel.receive();
  if (channel.closed()) throw Error(agent_gone);
  if (!channel_message) return std::nullopt;
  std::optional<AgentReply> reply = wire::decode<AgentReply>(channel_message->message);
  if (!reply) throw Error("the program's libmpi and this mpiexec are from different versions");
  for (const Descriptor& each : channel_message->descriptors)
    mark_as_library_descriptor(each.get());
  return ChannelMessage<AgentReply>{std::move(*reply), std::move(channel_message->descriptors)};
}

// The timeout is for ETOOMANYREFS (too many descriptors in flight), whose end wakes no poll.
void await(const Channel& channel, short events) {
  pollfd wanted{.fd = channel.descriptor(), .events = events};
  poll(&wanted, 1, 10);
}

ChannelMessage<AgentReply> receive_startup_info(Channel& channel) {
  std::optional<ChannelMessage<AgentReply>> first;
  while (!(first = receive_reply(channel))) await(channel, POLLIN);
  TOCSIN_ASSERT(std::holds_alternative<StartupInfo>(first->message));
  TOCSIN_ASSERT(first->descriptors.size() == 3);
  return std::move(*first);
}

Descriptor find_channel() {
  const char* variable = std::getenv(channel_variable);
  if (variable == nullptr) {
    // A wrapper that drops the channel alone wants a job of one.
    Descriptor inherited =
        std::getenv("TOCSIN_SIZE") == nullptr ? claim_inherited_channel() : Descriptor();
    return inherited ? std::move(inherited) : start_singleton_agent();
  }
  const std::string locator = variable;
  // A program that this one runs is not a member of the job, so the preloaded library must not put
  // the variable back.
  void* const forget = ::dlsym(RTLD_DEFAULT, "tocsin_forget_job_variables");
  if (forget != nullptr) reinterpret_cast<void (*)()>(forget)();
  unsetenv(channel_variable);
  // Without the preloaded library, nothing has hidden these.
  for (const MpiBlocker& blocker : mpi_blockers) {
    const std::string name(blocker.name());
    const char* value = std::getenv(name.c_str());
    if (value != nullptr && name + '=' + value == blocker.entry) unsetenv(name.c_str());
  }
  return claim_channel(locator);
}

// A wrapper may have put the program in another process group, and then nothing kills it with its
// agent until the agent has read `Attached`.
void await_guard(int channel, const ProcessSlot& slot) {
  ucred agent{};
  socklen_t size = sizeof agent;
  ::getsockopt(channel, SOL_SOCKET, SO_PEERCRED, &agent, &size);
  if (agent.pid == ::getppid() || agent.pid == ::getpid() || agent.pid == parent_of(::getpgrp()))
    return;
  for (pollfd end{.fd = channel}; slot.supervisor == 0;) {
    if (::poll(&end, 1, 1) > 0)
      throw Error("mpiexec has ended before this rank could join the job");
  }
}

}  // namespace

AgentClient& AgentClient::attach() {
  static AgentClient* const agent_client = [] {
    const bool has_variables = std::getenv(channel_variable) != nullptr;
    Channel channel(find_channel());
    ChannelMessage<AgentReply> first = receive_startup_info(channel);
    if (!has_variables && std::get<StartupInfo>(first.message).is_protected) {
      throw Error(
          "a wrapper has cleared this rank's environment, so --protect cannot save it\n"
          "  Have the wrapper pass on LD_PRELOAD and the variables that begin with TOCSIN_.");
    }
    auto* client = new AgentClient(std::move(channel), std::move(first));
    LivenessLock& lock = client->slot_->liveness_lock;
    std::getenv(protect_variable) != nullptr ? lock.hold_in_new_thread() : lock.hold_until_exit();
    client->send(Attached{getpid()});
    await_guard(client->channel_.descriptor(), *client->slot_);
    announce_fatal_signals(client->channel_.descriptor());
    client->report_loaded_code();
    // A lone node cannot be evicted, and what a protected rank writes after its eviction is undone.
    const StartupInfo& job = client->startup_info_;
    if (job.node_count > 1 && !job.is_protected) {
      start_lease_watchdog(client->board_, *client->slot_);
      install_write_gate(client->board_);
    }
    return client;
  }();
  return *agent_client;
}

AgentClient::AgentClient(Channel channel, ChannelMessage<AgentReply> first)
    : channel_(std::move(channel)),
      startup_info_(std::get<StartupInfo>(std::move(first.message))),
      board_(std::move(first.descriptors[0]), std::move(first.descriptors[2])),
      doorbell_(std::move(first.descriptors[1])),
      slot_(&slot_of(startup_info_.self)) {}

ProcessSlot& AgentClient::slot_of(ProcessId process) const {
  process.serial = process.serial * startup_info_.slot_stride + startup_info_.slot_offset;
  return board_.slot(Board::slot_of(process));
}

std::vector<int> AgentClient::descriptors() const {
  return {channel_.descriptor(), doorbell_.get(), board_.memory_descriptor(),
          board_.broadcast_descriptor()};
}

void AgentClient::reattach(Descriptor channel) {
  // The handler of fatal signals knows the channel by its number.
  checked(::dup3(channel.get(), channel_.descriptor(), O_CLOEXEC), "attach to the agent again");
  ChannelMessage<AgentReply> first = receive_startup_info(channel_);
  // The rest describes the logical process. Even the host's name stays, since a program may group
  // its ranks by processor name, and some of them may have asked before the checkpoint.
  const auto& here = std::get<StartupInfo>(first.message);
  startup_info_.fabric_host = here.fabric_host;
  startup_info_.slingshot = here.slingshot;
  startup_info_.generation = here.generation;
  startup_info_.slot_stride = here.slot_stride;
  startup_info_.slot_offset = here.slot_offset;
  board_.replace(std::move(first.descriptors[0]), std::move(first.descriptors[2]));
  doorbell_ = std::move(first.descriptors[1]);
  slot_ = &slot_of(startup_info_.self);
  replies_read_in_background_.reset();
  slot_->liveness_lock.hold_after_restore();
  send(Attached{real_pid()});
  // The agents of a job that has resumed from disk know nothing of its code yet.
  send(CodeLoaded{LoadedCode::of_this_process().taken(), search_paths_});
}

void AgentClient::report_loaded_code() {
  const bool is_later = startup_info_.generation > 0 || startup_info_.parent;
  std::vector<CodeFile> files =
      LoadedCode::of_this_process().take_new(is_later ? std::optional(job_start_) : std::nullopt);
  if (!files.empty()) send(CodeLoaded{std::move(files), search_paths_});
}

void AgentClient::report_finalizing(bool departs) {
  // The channel was made by the agent, or by a singleton itself. Under --protect, the tracer sees
  // every exit.
  const std::optional<pid_t> maker = same_user_peer_pid(channel_.descriptor());
  struct stat pid_namespace {};
  // The agent has no pid in a namespace that a wrapper has made.
  const bool is_wrapped = maker == 0 ? ::stat("/proc/self/ns/pid", &pid_namespace) == 0
                                     : maker && maker != ::getppid() && maker != ::getpid();
  send(Finalizing{is_wrapped && !startup_info_.is_protected ? start_exit_witness(*this) : 0,
                  departs, pid_namespace.st_ino});
}

std::vector<ProcessId> AgentClient::first_processes() const {
  std::vector<ProcessId> processes;
  for (const RankBlock& block : startup_info_.world) {
    for (std::uint32_t serial = 0; serial < block.count; ++serial) {
      processes.push_back({block.node, startup_info_.self.attempt, serial});
    }
  }
  return processes;
}

void AgentClient::send(const AgentRequest& request, std::span<const int> descriptors) {
  DeferredRequests* deferred = is_deferrable(request) ? board_.deferred_requests(*slot_) : nullptr;
  if (deferred != nullptr) deferred->begin_bypass();
  channel_.send(wire::encode(request), descriptors);
  while (channel_.has_backlog()) {
    await(channel_, POLLOUT);
    channel_.flush();
  }
  wakeups::acknowledge(board_, *slot_);
}

void AgentClient::defer(const AgentRequest& request) {
  DeferredRequests* deferred = board_.deferred_requests(*slot_);
  if (deferred == nullptr || !deferred->push(wire::encode(request))) send(request);
}

std::optional<ChannelMessage<AgentReply>> AgentClient::receive() {
  const std::uint64_t reply_count = slot_->reply_count.load(std::memory_order_acquire);
  std::optional<ChannelMessage<AgentReply>> channel_message = receive_reply(channel_);
  if (!channel_message) slot_->replies_read = reply_count;
  return channel_message;
}

std::optional<ChannelMessage<AgentReply>> AgentClient::receive_in_background() {
  const std::uint64_t reply_count = slot_->reply_count.load(std::memory_order_acquire);
  if (!has_replies() || reply_count == replies_read_in_background_) return std::nullopt;
  std::optional<ChannelMessage<AgentReply>> channel_message = receive_reply(channel_);
  if (!channel_message) replies_read_in_background_ = reply_count;
  return channel_message;
}

void AgentClient::await_reply() const { await(channel_, POLLIN); }

void AgentClient::check_agent() const {
  pollfd channel{.fd = channel_.descriptor()};
  if (poll(&channel, 1, 0) > 0) throw Error(agent_gone);
}

void AgentClient::await_lease() const {
  while (coarse_now() > board_.lease()) {
    std::this_thread::sleep_for(2ms);
    check_agent();
  }
}

void AgentClient::await_hangup() const {
  for (pollfd channel{.fd = channel_.descriptor()}; channel.revents == 0;) poll(&channel, 1, -1);
}

void AgentClient::revoke(ContextId group) {
  if (board_.is_revoked(group)) return;
  send(Revoke{group});
  board_.post_revoke(group);
}

}  // namespace tocsin::board
