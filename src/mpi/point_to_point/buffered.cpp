// Buffered sends. The attached buffer's size limits the data in flight, but the copies are made on
// the heap. The buffer's pages are thus never touched, and fragmentation never causes a send to
// fail.
#include "mpi/point_to_point/buffered.hpp"

#include <map>

#include "mpi/calls/point_to_point.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/dispatch.hpp"
#include "mpi/point_to_point/transfers.hpp"
#include "mpi/requests/detached_requests.hpp"
#include "mpi/requests/polled_operation.hpp"

namespace tocsin::mpi {

// The accounts of a buffer that is attached to the process, a communicator or a session.
class AttachedBuffer {
 public:
  using Ticket = std::uint64_t;  // Numbers the sends in order.

  AttachedBuffer(void* its_address, MPI_Count its_size) : address(its_address), size(its_size) {}

  [[nodiscard]] static std::size_t charge_for(std::size_t bytes) {
    return bytes + MPI_BSEND_OVERHEAD;
  }
  [[nodiscard]] std::size_t room() const {
    return address == MPI_BUFFER_AUTOMATIC ? SIZE_MAX : size - bytes_in_use_;
  }
  [[nodiscard]] Ticket next_ticket() const { return next_ticket_; }

  [[nodiscard]] Ticket add(const messaging::Send& transfer, std::size_t bytes) {
    bytes_in_use_ += charge_for(bytes);
    unfinished_[next_ticket_] = &transfer;
    return next_ticket_++;
  }
  void remove(Ticket ticket, std::size_t bytes) {
    bytes_in_use_ -= charge_for(bytes);
    retire(ticket);
  }

  // Empty while a send before `ticket` is under way. A fault that has dropped one is reported once.
  [[nodiscard]] std::optional<messaging::Status> outcome_before(Ticket ticket) {
    while (!unfinished_.empty() && unfinished_.begin()->first < ticket) {
      if (!unfinished_.begin()->second->done()) return std::nullopt;
      retire(unfinished_.begin()->first);
    }
    return std::exchange(dropped_, {});
  }
  // For a send whose own call reports how it ended.
  void forget(Ticket ticket) { unfinished_.erase(ticket); }

  void* const address;
  const MPI_Count size;

 private:
  void retire(Ticket ticket) {
    const auto entry = unfinished_.extract(ticket);
    if (entry && dropped_.ok() && !entry.mapped()->status().ok())
      dropped_ = entry.mapped()->status();
  }

  messaging::Status dropped_;
  std::size_t bytes_in_use_ = 0;
  Ticket next_ticket_ = 0;
  std::map<Ticket, const messaging::Send*> unfinished_;
};

namespace {

using messaging::Communicator;
using BufferRef = std::shared_ptr<AttachedBuffer>;  // Null while none is attached.

BufferRef& buffer_of_process() {
  static auto& buffer = *new BufferRef;  // Never destroyed, like the engine.
  return buffer;
}

class BufferedSend final : public RequestObject {
 public:
  BufferedSend(Communicator& comm, int dest, int tag, messaging::ConstBuffer data, BufferRef buffer)
      : RequestObject(&comm), copy_(data.size()), buffer_(std::move(buffer)) {
    messaging::pack(data, copy_);
    transfer_.start(comm, {dest, tag}, copy_);
    activate(transfer_);
    ticket_ = buffer_->add(transfer_, copy_.size());
  }
  ~BufferedSend() override { buffer_->remove(ticket_, copy_.size()); }

  [[nodiscard]] const messaging::Send& transfer() const { return transfer_; }
  [[nodiscard]] AttachedBuffer::Ticket ticket() const { return ticket_; }

 private:
  Bytes copy_;
  BufferRef buffer_;
  AttachedBuffer::Ticket ticket_ = 0;
  messaging::Send transfer_;
};

// The communicator's own buffer, or else its session's, or else the process's.
BufferRef buffer_for(const Communicator& comm) {
  if (metadata(comm).buffer) return metadata(comm).buffer;
  const Session* session = find_session(metadata(comm).session);
  return session != nullptr && session->buffer ? session->buffer : buffer_of_process();
}

void attach(BufferRef& buffer, void* address, MPI_Count size) {
  if (buffer) reject(MPI_ERR_BUFFER, "a buffer is attached already; detach it first");
  buffer = std::make_shared<AttachedBuffer>(
      address, address == MPI_BUFFER_AUTOMATIC ? 0 : checked_natural(size, "size"));
}

// The operation is done once the messages that are in the buffer now have been sent.
std::unique_ptr<messaging::Request> start_flush(const BufferRef& buffer) {
  auto flush = std::make_unique<PolledOperation>();
  flush->start(engine(), [buffer, end = buffer ? buffer->next_ticket() : 0] {
    return buffer ? buffer->outcome_before(end) : messaging::Status{};
  });
  return flush;
}

messaging::Status flush(const BufferRef& buffer) { return engine().wait(*start_flush(buffer)); }

// It ignores dropped messages, since a program that has recovered must get its buffer back.
void detach(BufferRef& buffer, void*& address, MPI_Count& size) {
  const BufferRef detached = std::move(buffer);
  flush(detached);
  address = detached ? detached->address : nullptr;
  size = detached ? detached->size : 0;
}

}  // namespace

messaging::Status send_buffered(Communicator& comm, int dest, int tag,
                                messaging::ConstBuffer data) {
  if (dest == MPI_PROC_NULL) return {};
  const std::size_t charge = AttachedBuffer::charge_for(data.size());
  BufferRef buffer;
  const auto room = [&] { return (buffer = buffer_for(comm)) ? buffer->room() : 0; };
  if (charge > room()) {
    engine().progress();
    detached_requests().sweep();
  }
  if (charge > room()) {
    reject(MPI_ERR_BUFFER, "the message needs {} bytes of the attached buffer, but {} are free",
           charge, room());
  }
  auto request = std::make_unique<BufferedSend>(comm, dest, tag, data, buffer);
  const messaging::Send& transfer = request->transfer();
  // The application may not call MPI again for a long time, so open the link now. That needs only
  // the agents, not the receiver.
  engine().wait_until([&] { return !transfer.awaits_first_contact(); });
  if (transfer.done()) {
    buffer->forget(request->ticket());
    return transfer.status();
  }
  detached_requests().adopt(std::move(request));
  return {};
}

Result bsend(const void* buf, MPI_Count count, const messaging::Datatype& datatype, int dest,
             int tag, Communicator& comm) {
  return outcome(comm, send_buffered(comm, dest, tag, typed(buf, count, datatype)), dest, tag);
}

void buffer_attach(void* buffer, MPI_Count size) { attach(buffer_of_process(), buffer, size); }

void buffer_detach(void*& buffer_addr, MPI_Count& size) {
  detach(buffer_of_process(), buffer_addr, size);
}

Result buffer_flush() { return outcome(default_error_comm(), flush(buffer_of_process())); }

void buffer_iflush(MPI_Request& request) {
  request = add_request(start_flush(buffer_of_process()), default_error_comm());
}

void comm_attach_buffer(Communicator& comm, void* buffer, MPI_Count size) {
  attach(metadata(comm).buffer, buffer, size);
}

void comm_detach_buffer(Communicator& comm, void*& buffer_addr, MPI_Count& size) {
  detach(metadata(comm).buffer, buffer_addr, size);
}

Result comm_flush_buffer(Communicator& comm) { return outcome(comm, flush(metadata(comm).buffer)); }

void comm_iflush_buffer(Communicator& comm, MPI_Request& request) {
  request = add_request(start_flush(metadata(comm).buffer), comm);
}

void session_attach_buffer(Session& session, void* buffer, MPI_Count size) {
  attach(session.buffer, buffer, size);
}

void session_detach_buffer(Session& session, void*& buffer_addr, MPI_Count& size) {
  detach(session.buffer, buffer_addr, size);
}

Result session_flush_buffer(Session& session) {
  return outcome(default_error_comm(), flush(session.buffer));
}

void session_iflush_buffer(Session& session, MPI_Request& request) {
  request = add_request(start_flush(session.buffer), default_error_comm());
}

}  // namespace tocsin::mpi
