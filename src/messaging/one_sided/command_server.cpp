#include "messaging/one_sided/command_server.hpp"

#include <cstring>
#include <utility>

#include "messaging/datatypes/encoding.hpp"

namespace tocsin::messaging::one_sided {
namespace {

// No more is fetched for an origin while this much is on its way there.
constexpr std::size_t reply_bytes_max = std::size_t{1} << 20;

ByteView take_part(std::span<std::byte>& batch, std::size_t size) {
  return std::exchange(batch, batch.subspan(padded(size))).first(size);
}

bool is_long_copy(const Command& command) {
  return !command.is_atomic && !command.has_derived_type &&
         command.count > Command::inline_data_max;
}

// A reply in place holds up the next command until it is acknowledged, which is slow on TCP.
bool may_transfer_in_place(Engine& engine, ProcessId origin, const Command& command) {
  const board::StartupInfo& job = engine.agent_client().startup_info();
  return origin.node == engine.self().node ||
         (!job.checksums && (job.fabric_host || !command.fetches));
}

}  // namespace

CommandServer::CommandServer(Communicator& comm, int origin, ReaderWriterLock& lock)
    : comm_(comm), origin_(origin), lock_(lock) {}

void CommandServer::accept(std::unique_ptr<UnexpectedMessage> batch) {
  Message<Receive>& message = batches_.emplace_back();
  message.allocate(batch->envelope.size);
  message.transfer.start(comm_, std::move(batch), message.bytes);
}

bool CommandServer::advance() {
  bool any = false;
  retire_replies();
  while (!batches_.empty() && batches_.front().has_succeeded()) {
    std::span<std::byte> rest = batches_.front().bytes;
    Command command;
    std::memcpy(&command, take_part(rest, sizeof command).data(), sizeof command);
    const ByteView layout = take_part(rest, command.layout_size);
    const ByteView data = take_part(rest, command.has_inline_data() ? command.data_size : 0);
    if (!execute(command, layout, data)) break;
    any = true;
    batches_.front().bytes = rest;
    if (rest.empty()) batches_.pop_front();
  }
  return any;
}

bool CommandServer::execute(const Command& command, ByteView layout, ByteView data) {
  switch (command.kind) {
    case Command::Kind::access:
      return is_long_copy(command) &&
                     may_transfer_in_place(comm_.engine(), comm_.members()[origin_], command)
                 ? transfer_in_place(command)
                 : access(command, layout, data);
    case Command::Kind::lock:
      if (!lock_request_) lock_request_.emplace(std::span(&lock_, 1), command.lock_mode);
      if (!lock_request_->try_lock()) return false;
      lock_request_.reset();
      confirm();
      break;
    case Command::Kind::unlock:
      lock_.unlock(command.lock_mode);
      break;
    case Command::Kind::flush:
      confirm();
      break;
  }
  return true;
}

bool CommandServer::access(const Command& command, ByteView layout, ByteView data) {
  if (!command.has_inline_data()) {
    if (!data_) {
      data_.emplace().allocate(command.data_size);
      data_->transfer.start(comm_, {origin_, data_tag}, data_->bytes);
    }
    if (!data_->has_succeeded()) return false;
    data = data_->bytes;
  }
  if (command.fetches && reply_bytes_ >= reply_bytes_max) return false;

  if (!layout.empty()) layout_ = decode_datatype(layout);
  const Buffer target{reinterpret_cast<void*>(command.address), command.count,
                      command.has_derived_type ? layout_.get() : &predefined(command.element)};
  // A reply confirms the update, which the target's own loads must then see. So it leaves last.
  if (command.fetches) prepare_reply(target);
  const auto update = [&] { apply(command.update, data, target); };
  command.update.kind == Update::Kind::reduce ? command.float_modes.run(update) : update();
  if (command.fetches) send_reply();
  data_.reset();
  return true;
}

// The command is not done until the transfer is, so a later unlock cannot overtake it.
bool CommandServer::transfer_in_place(const Command& command) {
  const std::span window(reinterpret_cast<std::byte*>(command.address), command.count);
  if (command.fetches) {
    if (!std::exchange(is_replying_in_place_, true)) {
      replies_.emplace_back().bytes = window;
      send_reply();
    }
    is_replying_in_place_ = !replies_.empty();
    return !is_replying_in_place_;
  }
  if (!data_) data_.emplace().transfer.start(comm_, {origin_, data_tag}, window);
  if (!data_->has_succeeded()) return false;
  data_.reset();
  return true;
}

void CommandServer::confirm() {
  replies_.emplace_back();
  send_reply();
}

void CommandServer::prepare_reply(const ConstBuffer& fetched) {
  pack(fetched, replies_.emplace_back().allocate(fetched.size()));
}

void CommandServer::send_reply() {
  Message<Send>& message = replies_.back();
  reply_bytes_ += message.bytes.size();
  message.transfer.start(comm_, {origin_, reply_tag}, message.bytes);
  retire_replies();
}

void CommandServer::retire_replies() {
  for (; !replies_.empty() && replies_.front().has_succeeded(); replies_.pop_front()) {
    reply_bytes_ -= replies_.front().bytes.size();
  }
}

}  // namespace tocsin::messaging::one_sided
