// MPI_Isendrecv: a send and a receive under one request.
#include <algorithm>
#include <iterator>

#include "mpi/calls/point_to_point.hpp"
#include "mpi/point_to_point/transfers.hpp"
#include "mpi/requests/handles.hpp"
#include "mpi/requests/polled_operation.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::Datatype;

class ExchangeRequest final : public RequestObject {
 public:
  explicit ExchangeRequest(Communicator& comm) : RequestObject(&comm) {}

  // Returns a copy that lasts as long as this request.
  messaging::ConstBuffer keep_copy(const messaging::ConstBuffer& buffer) {
    copy_.resize(buffer.size());
    messaging::pack(buffer, copy_);
    return messaging::buffer_of(copy_);
  }

  void begin(const messaging::ConstBuffer& outgoing, int dest, int sendtag,
             const messaging::Buffer& incoming, int source, int recvtag) {
    dest_ = dest;
    sendtag_ = sendtag;
    both_.sending.start(comm(), dest, sendtag, outgoing);
    both_.receiving.start(comm(), source, recvtag, incoming);
    // As in MPI_Sendrecv, a failed send cancels the receive, but a failed receive lets the send
    // end.
    both_.start(comm().engine(), [this]() -> std::optional<messaging::Status> {
      if (!both_.sending.done()) return std::nullopt;
      const messaging::Status& sent = both_.sending.status();
      if (!sent.ok()) both_.receiving.cancel();
      if (!both_.receiving.done()) return std::nullopt;
      return sent.ok() ? both_.receiving.status() : sent;
    });
    activate(both_);
  }

  Result report(MPI_Status* status) override {
    Result received = both_.receiving.report(comm(), status);
    const messaging::Status& sent = both_.sending.status();
    return sent.ok() ? std::move(received) : outcome(comm(), sent, dest_, sendtag_);
  }

  // The send may have been delivered, and a request cannot be half cancelled. That does not matter
  // once a death has stalled the receive.
  Result cancel() override {
    if (both_.receiving.done()) return {};
    if (dest_ != MPI_PROC_NULL && both_.stalled_by() == nullptr) {
      return Failure{.code = MPI_ERR_REQUEST,
                     .detail = "an MPI_Isendrecv cannot be cancelled. Use MPI_Isend and MPI_Irecv"};
    }
    return RequestObject::cancel();
  }

 private:
  struct Both final : PolledOperation {
    [[nodiscard]] const ProcessId* stalled_by() const override { return receiving.stalled_by(); }
    void cancel() override { receiving.cancel(); }
    void give_up() override {
      sending.cancel();
      receiving.cancel();
    }
    [[nodiscard]] std::vector<ProcessId> partners() const override {
      std::vector<ProcessId> both = receiving.partners();
      std::ranges::copy(sending.partners(), std::back_inserter(both));
      return both;
    }

    TypedSend sending;
    TypedReceive receiving;
  };

  int dest_ = MPI_PROC_NULL;
  int sendtag_ = 0;
  Bytes copy_;
  Both both_;
};

}  // namespace

void isendrecv(const void* sendbuf, MPI_Count sendcount, const Datatype& sendtype, int dest,
               int sendtag, void* recvbuf, MPI_Count recvcount, const Datatype& recvtype,
               int source, int recvtag, Communicator& comm, MPI_Request& request) {
  auto exchange = std::make_unique<ExchangeRequest>(comm);
  exchange->begin(typed(sendbuf, sendcount, sendtype), dest, sendtag,
                  typed(recvbuf, recvcount, recvtype), source, recvtag);
  request = requests.add(std::move(exchange));
}

void isendrecv_replace(void* buf, MPI_Count count, const Datatype& datatype, int dest, int sendtag,
                       int source, int recvtag, Communicator& comm, MPI_Request& request) {
  auto exchange = std::make_unique<ExchangeRequest>(comm);
  const messaging::Buffer buffer = typed(buf, count, datatype);
  exchange->begin(exchange->keep_copy(buffer), dest, sendtag, buffer, source, recvtag);
  request = requests.add(std::move(exchange));
}

}  // namespace tocsin::mpi
