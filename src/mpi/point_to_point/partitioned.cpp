// Partitioned transfers. The whole buffer goes as one message, once its last partition is ready.
//
// MPI pairs the two requests in the order of their initialization, and they may then be started in
// any order. So MPI_Psend_init announces a tag that only its own messages will have.
#include "mpi/calls/partitioned.hpp"

#include <vector>

#include "mpi/point_to_point/transfers.hpp"
#include "mpi/requests/detached_requests.hpp"
#include "mpi/requests/handles.hpp"
#include "mpi/requests/polled_operation.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::MatchClass;
using messaging::Status;

messaging::MatchKey key_of(const Communicator& comm, int peer, int tag, MatchClass match_class) {
  return {(comm.is_inter() ? comm.remote_offset() : 0) + peer, tag, match_class};
}

// The transfer of a pair's own tag. `Transfer` is Send or Receive.
template <typename Transfer>
struct Announcement {
  int data_tag = 0;
  Transfer transfer;
};

// Keeps an announcement going if its request is freed, since later pairs count on their order.
class PendingAnnouncement final : public RequestObject {
 public:
  PendingAnnouncement(Communicator& comm, std::shared_ptr<messaging::Request> transfer)
      : RequestObject(&comm), transfer_(std::move(transfer)) {
    activate(*transfer_);
  }

 private:
  std::shared_ptr<messaging::Request> transfer_;
};

// No call waits for these, since a request that was never started need not have a partner.
DetachedRequests& pending_announcements() {
  static auto& all = *new DetachedRequests;  // Never destroyed, like the engine.
  return all;
}

// `Memory` is `const void` for a send, and `void` for a receive.
template <typename Transfer, typename Memory>
class PartitionedRequest : public RequestObject {
 public:
  PartitionedRequest(Communicator& comm, Memory* base, int partitions, MPI_Count count,
                     const messaging::Datatype& type, int peer, int tag, int data_tag = 0)
      : RequestObject(&comm, /*persistent=*/true),
        buffer_(typed(base, partitions * count, type)),
        type_(type.share()),
        partitions_(partitions),
        peer_(peer),
        tag_(tag) {
    if (peer == MPI_PROC_NULL) return;
    announcement_->data_tag = data_tag;
    announcement_->transfer.start(comm, key_of(comm, peer, tag, MatchClass::partitioned_setup),
                                  std::as_writable_bytes(std::span(&announcement_->data_tag, 1)));
    pending_announcements().adopt(std::make_unique<PendingAnnouncement>(
        comm, std::shared_ptr<messaging::Request>(announcement_, &announcement_->transfer)));
  }

  void check_partition(int partition) const {
    if (partition < 0 || partition >= partitions_)
      reject(MPI_ERR_ARG, "partition is {}, but there are {}", partition, partitions_);
  }

 protected:
  void begin(const PolledOperation::Poll& poll) {
    comm().engine().check_for_faults();
    has_transfer_started_ = false;
    whole_.start(comm().engine(), poll);
    activate(whole_);
  }

  // Starts the transfer at the first call after `begin`, with the bytes that `prepare` returns.
  std::optional<Status> transfer(auto prepare) {
    if (!std::exchange(has_transfer_started_, true)) {
      transfer_.start(comm(),
                      key_of(comm(), peer_, announcement_->data_tag, MatchClass::partitioned_data),
                      prepare());
    }
    return transfer_.done() ? std::optional(transfer_.status()) : std::nullopt;
  }

  messaging::TypedMemory<Memory> buffer_;
  messaging::DatatypeRef type_;
  int partitions_;
  int peer_;
  int tag_;
  std::shared_ptr<Announcement<Transfer>> announcement_ =
      std::make_shared<Announcement<Transfer>>();
  std::conditional_t<std::is_const_v<Memory>, messaging::SendBytes, messaging::ReceiveBytes> bytes_;
  PolledOperation whole_;

 private:
  bool has_transfer_started_ = false;
  Transfer transfer_;
};

class PartitionedSend final : public PartitionedRequest<messaging::Send, const void> {
 public:
  using PartitionedRequest::PartitionedRequest;

  void start() override {
    is_ready_.assign(partitions_, false);
    unready_ = partitions_;
    begin([this]() -> std::optional<Status> {
      if (unready_ > 0)
        return comm().revoked() ? std::optional(Status::revocation()) : std::nullopt;
      if (peer_ == MPI_PROC_NULL) return Status{};
      return transfer([this] {
        bytes_.assign(buffer_);
        return bytes_.bytes();
      });
    });
  }

  Result report(MPI_Status* status) override {
    describe(status, {});
    return outcome(comm(), whole_.status(), peer_, tag_);
  }

  // One thread may have been told of the failure while others are still filling their partitions.
  [[nodiscard]] bool takes_partitions() const {
    return operation() != nullptr || !whole_.status().ok();
  }

  void mark_ready(int partition) {
    check_partition(partition);
    if (is_ready_[partition]) reject(MPI_ERR_ARG, "partition {} is ready already", partition);
    is_ready_[partition] = true;
    if (--unready_ > 0) return;
    comm().engine().check_for_faults();
    if (!whole_.done()) whole_.advance();
  }

 private:
  std::vector<bool> is_ready_;
  int unready_ = 0;
};

class PartitionedReceive final : public PartitionedRequest<messaging::Receive, void> {
 public:
  using PartitionedRequest::PartitionedRequest;

  void start() override {
    begin([this]() -> std::optional<Status> {
      if (peer_ == MPI_PROC_NULL) return Status{};
      const messaging::Receive& announced = announcement_->transfer;
      if (!announced.done()) return std::nullopt;
      if (!announced.status().ok()) return announced.status();
      const std::optional<Status> status = transfer([this] {
        bytes_.assign(buffer_);
        return bytes_.bytes();
      });
      if (status && status->ok()) bytes_.deliver(status->size);
      return status;
    });
  }

  Result report(MPI_Status* status) override {
    if (peer_ == MPI_PROC_NULL) {
      describe_proc_null(status);
      return {};
    }
    Status arrival = whole_.status();
    arrival.source = peer_;
    arrival.tag = tag_;
    return report_arrival(comm(), arrival, status);
  }
};

PartitionedSend& to_active_send(MPI_Request request) {
  auto* send = dynamic_cast<PartitionedSend*>(requests.at(request, "request").get());
  if (send == nullptr || !send->takes_partitions())
    reject(MPI_ERR_REQUEST, "request is not from MPI_Psend_init, or has not been started");
  return *send;
}

}  // namespace

void psend_init(const void* buf, int partitions, MPI_Count count,
                const messaging::Datatype& datatype, int dest, int tag, Communicator& comm,
                const Info& /*info*/, MPI_Request& request) {
  static std::uint32_t sends_made = 0;
  const auto data_tag = static_cast<int>(sends_made++ & INT32_MAX);
  request = requests.add(std::make_unique<PartitionedSend>(comm, buf, partitions, count, datatype,
                                                           dest, tag, data_tag));
}

void precv_init(void* buf, int partitions, MPI_Count count, const messaging::Datatype& datatype,
                int source, int tag, Communicator& comm, const Info& /*info*/,
                MPI_Request& request) {
  request = requests.add(
      std::make_unique<PartitionedReceive>(comm, buf, partitions, count, datatype, source, tag));
}

void pready(int partition, MPI_Request request) { to_active_send(request).mark_ready(partition); }

void pready_range(int partition_low, int partition_high, MPI_Request request) {
  PartitionedSend& send = to_active_send(request);
  for (int each = partition_low; each <= partition_high; ++each) send.mark_ready(each);
}

void pready_list(std::span<const int> partitions, MPI_Request request) {
  PartitionedSend& send = to_active_send(request);
  for (const int each : partitions) send.mark_ready(each);
}

Result parrived(MPI_Request request, int partition, int& flag) {
  flag = 1;
  if (request == MPI_REQUEST_NULL) return {};
  auto* receive = dynamic_cast<PartitionedReceive*>(requests.at(request, "request").get());
  if (receive == nullptr) reject(MPI_ERR_REQUEST, "request is not from MPI_Precv_init");
  receive->check_partition(partition);
  const messaging::Request* operation = receive->operation();
  if (operation == nullptr) return {};
  messaging::Engine& engine = receive->comm().engine();
  if (!operation->done()) engine.poll();
  engine.note_test(operation->done());
  flag = operation->done() && operation->status().ok();
  return operation->done() ? receive->report(nullptr) : Result();
}

}  // namespace tocsin::mpi
