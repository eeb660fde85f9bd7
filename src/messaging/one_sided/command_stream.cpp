#include "messaging/one_sided/command_stream.hpp"

#include <algorithm>
#include <utility>

#include "messaging/datatypes/encoding.hpp"

namespace tocsin::messaging::one_sided {
namespace {

// A batch is sent once it is this long, so that it still fits in an eager message.
constexpr std::size_t full_batch = transport::payload_max / 2;

template <typename Byte>
std::span<Byte> piece_of(std::span<Byte> bytes, std::size_t offset) {
  bytes = bytes.subspan(std::min(offset, bytes.size()));
  return bytes.first(std::min(piece_size, bytes.size()));
}

bool has_succeeded(const Request& transfer) { return transfer.done() && transfer.status().ok(); }

}  // namespace

std::shared_ptr<Request> CommandStream::start(const Access& access) {
  const Buffer& target = access.target;
  Command command{
      .update = access.update, .fetches = access.result.count > 0, .is_atomic = access.is_atomic};
  if (access.update.kind == Update::Kind::reduce)
    command.float_modes = FloatModes::current().without_traps();
  // Short data is copied into the batch, so it need not outlast this call.
  std::shared_ptr<Operation> operation;
  SendBytes short_data;
  std::span<std::byte> result;
  if (command.fetches || access.data.size() > Command::inline_data_max) {
    operation = std::make_shared<Operation>();
    operation->result.assign(access.result);
    operation->result_size = command.fetches ? target.size() : 0;
    result = operation->result.bytes().first(operation->result_size);
  }
  SendBytes& data = operation ? operation->data : short_data;
  data.assign(access.data);

  const Datatype& element = access.update.kind == Update::Kind::reduce
                                ? *element_of(*target.type)
                                : predefined(Predefined::byte);
  if (target.contiguous() && element.contiguous(2)) {
    command.element = element.name().value();
    const std::size_t size =
        command.fetches ? target.size() : std::min(target.size(), data.bytes().size());
    for (std::size_t offset = 0; offset < size; offset += piece_size) {
      command.address = reinterpret_cast<std::uintptr_t>(target.first_byte()) + offset;
      command.count = std::min(piece_size, size - offset) / element.size();
      issue(command, {}, piece_of(data.bytes(), offset), piece_of(result, offset), operation);
    }
  } else {
    const Bytes layout = layout_.get() == target.type ? Bytes() : encode_datatype(*target.type);
    layout_ = target.type->share();
    command.has_derived_type = true;
    command.address = reinterpret_cast<std::uintptr_t>(target.base);
    command.count = target.count;
    issue(command, layout, data.bytes(), result, operation);
  }
  return operation;
}

void CommandStream::issue(const Command& command, ByteView layout, ByteView data,
                          std::span<std::byte> result,
                          const std::shared_ptr<Operation>& operation) {
  const bool is_inline = data.size() <= Command::inline_data_max;
  Command sized = command;
  sized.layout_size = layout.size();
  sized.data_size = data.size();
  append(sized, layout, is_inline ? data : ByteView());
  if (command.fetches) add(replies_, operation).start(comm_, {rank_, reply_tag}, result);
  if (!is_inline || result.size() > Command::inline_data_max || open_batch_.size() >= full_batch)
    send_batch();
  if (!is_inline) add(data_, operation).start(comm_, {rank_, data_tag}, data);
}

void CommandStream::lock(LockMode mode) {
  issue_with_reply({.kind = Command::Kind::lock, .lock_mode = mode});
}

void CommandStream::unlock(LockMode mode) {
  append({.kind = Command::Kind::unlock, .lock_mode = mode});
}

void CommandStream::request_confirmation() {
  const Number expected = replies_.empty() ? confirmed_ : replies_.back().number;
  if (expected < issued_) issue_with_reply({.kind = Command::Kind::flush});
  send_batch();
}

void CommandStream::issue_with_reply(const Command& command) {
  append(command);
  add(replies_, nullptr).start(comm_, {rank_, reply_tag}, std::span<std::byte>());
}

void CommandStream::append(const Command& command, ByteView layout, ByteView data) {
  ++issued_;
  for (const ByteView part : {ByteView(std::as_bytes(std::span(&command, 1))), layout, data}) {
    open_batch_.insert(open_batch_.end(), part.begin(), part.end());
    open_batch_.resize(padded(open_batch_.size()));
  }
}

void CommandStream::send_batch() {
  if (open_batch_.empty()) return;
  Batch& batch = batches_.emplace_back();
  batch.bytes.swap(open_batch_);
  batch.transfer.start(comm_, {rank_, commands_tag}, batch.bytes);
  if (!has_succeeded(batch.transfer)) return;
  open_batch_.swap(batch.bytes);  // The next batch reuses the memory.
  open_batch_.clear();
  batches_.pop_back();
}

template <typename Transfer>
Transfer& CommandStream::add(std::deque<Pending<Transfer>>& queue,
                             const std::shared_ptr<Operation>& operation) {
  if (operation) ++operation->transfers_left;
  Pending<Transfer>& pending = queue.emplace_back();
  pending.number = issued_;
  pending.operation = operation;
  return pending.transfer;
}

template <typename Transfer>
CommandStream::Number CommandStream::retire(std::deque<Pending<Transfer>>& queue) {
  Number last = 0;
  for (; !queue.empty() && has_succeeded(queue.front().transfer); queue.pop_front()) {
    last = queue.front().number;
    Operation* operation = queue.front().operation.get();
    if (operation == nullptr || --operation->transfers_left > 0) continue;
    operation->result.deliver(operation->result_size);
    operation->complete();
  }
  return last;
}

bool CommandStream::has_released(Number last) const {
  return (data_.empty() || data_.front().number > last) &&
         (replies_.empty() || replies_.front().number > last);
}

void CommandStream::advance() {
  send_batch();
  while (!batches_.empty() && has_succeeded(batches_.front().transfer)) batches_.pop_front();
  retire(data_);
  confirmed_ = std::max(confirmed_, retire(replies_));
}

void CommandStream::abandon(const Status& failure) {
  const auto fail_all = [&](auto& queue) {
    for (const auto& pending : queue) {
      if (pending.operation && !pending.operation->done()) pending.operation->complete(failure);
    }
    queue.clear();
  };
  fail_all(data_);
  fail_all(replies_);
  batches_.clear();
  open_batch_.clear();
}

}  // namespace tocsin::messaging::one_sided
