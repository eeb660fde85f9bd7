#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include <array>
#include <memory>
#include <vector>

#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/library.hpp"

namespace tocsin::transport {

// Closes an endpoint, which ends its operations, and the memory regions that those use. Some
// providers refuse the one while the other is open, and some the reverse. Returns false if the
// endpoint is still open, and so may yet write to that memory.
[[nodiscard]] bool close_endpoint(FabricPointer<fid_ep> endpoint,
                                  std::vector<FabricPointer<fid_mr>> regions);

// A process's one reliable-datagram endpoint (FI_EP_RDM), which reaches all of its peers.
//
// The provider sees only registered buffers that belong to the endpoint, and no peer may access
// them remotely. So an operation that never ends, as with a dead peer, does not pin the program's
// memory and need not be cancelled.
class FabricEndpoint final : public Datagrams {
 public:
  // Throws Error.
  explicit FabricEndpoint(FabricPointer<fi_info> provider);
  ~FabricEndpoint() override;

  [[nodiscard]] Bytes name() const override;
  [[nodiscard]] std::optional<Address> resolve(ByteView name) override;
  [[nodiscard]] bool send(Address peer, ByteView datagram, SendId send_id) override;
  bool poll(Handler& handler) override;
  [[nodiscard]] int descriptor() const override { return descriptor_; }
  [[nodiscard]] bool signals_arrivals() const override { return signals_arrivals_; }
  [[nodiscard]] bool prepare_to_sleep() override;

 private:
  struct Buffer {
    fi_context2 context;  // The provider's scratch space. A completion points here.
    void* registration;
    bool receives;
    SendId send_id;
    alignas(64) std::array<std::byte, datagram_max> bytes;
  };
  // Whole pages, since a provider that is safe for forks withholds the pages that it has registered
  // from a child process. Anything else that shared one would be missing there.
  struct alignas(4096) Slab {
    std::array<Buffer, 32> buffers;
  };

  // Returns the result of `fi_enable`.
  [[nodiscard]] int open_endpoint();
  void open_queue();
  void add_slab(std::vector<Buffer*>& pool, bool receives);
  void post_receives();
  void finish(void* context, std::size_t size, bool succeeded, Handler& handler);

  FabricPointer<fi_info> provider_;
  FabricPointer<fid_fabric> fabric_;
  FabricPointer<fid_domain> domain_;
  FabricPointer<fid_av> addresses_;
  FabricPointer<fid_cq> queue_;
  std::vector<std::unique_ptr<Slab>> slabs_;
  std::vector<FabricPointer<fid_mr>> regions_;  // One for each slab.
  FabricPointer<fid_ep> endpoint_;
  int descriptor_ = -1;
  bool signals_arrivals_ = false;

  std::vector<Buffer*> free_to_send_;
  std::vector<Buffer*> free_to_receive_;
  std::vector<SendId> refused_sends_;  // The next `poll` reports them as failed.
};

}  // namespace tocsin::transport
