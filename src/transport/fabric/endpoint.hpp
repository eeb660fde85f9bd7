#pragma once

#include <rdma/fi_domain.h>
#include <rdma/fi_endpoint.h>

#include <array>
#include <deque>
#include <memory>
#include <random>
#include <vector>

#include "transport/fabric/address_table.hpp"
#include "transport/fabric/datagrams.hpp"
#include "transport/fabric/library.hpp"
#include "transport/fabric/provider.hpp"
#include "transport/fabric/region_cache.hpp"

namespace tocsin::transport {

// Closes an endpoint, which ends its operations, and the memory regions that those use. Some
// providers refuse the one while the other is open, and some the reverse. Returns false if the
// endpoint is still open, and so may yet write to that memory.
[[nodiscard]] bool close_endpoint(FabricPointer<fid_ep> endpoint,
                                  std::vector<FabricPointer<fid_mr>> regions);

// A process's one reliable-datagram endpoint (FI_EP_RDM), which reaches all of its peers.
//
// Datagrams are copied through registered buffers that belong to the endpoint. So a send that never
// ends, as to a dead peer, need not be cancelled. Only reads touch the program's memory.
class FabricEndpoint final : public Datagrams, private Rdma {
 public:
  // Throws Error.
  explicit FabricEndpoint(FabricPointer<fi_info> provider);
  ~FabricEndpoint() override { shut_down(); }

  [[nodiscard]] Bytes name() const override;
  [[nodiscard]] std::optional<Address> resolve(ByteView name) override;
  void forget(Address peer) override { addresses_->forget(peer); }
  [[nodiscard]] std::size_t size_max() const override { return traits_.datagram_max; }
  [[nodiscard]] SendResult send(Address peer, ByteView head, ByteView payload, SendId send_id,
                                bool may_inject) override;
  bool poll(Handler& handler) override;
  void on_tick() override;
  [[nodiscard]] Rdma* rdma() override;
  void shut_down() override;
  [[nodiscard]] int descriptor() const override { return descriptor_; }
  [[nodiscard]] bool signals_arrivals() const override {
    return descriptor_ >= 0 && traits_.signals_arrivals;
  }
  [[nodiscard]] bool prepare_to_sleep() override;

 private:
  struct Operation {
    enum class Kind : std::uint8_t { send, receive, read };

    fi_context2 context{};  // The provider's scratch space. A completion points here.
    Kind kind = Kind::read;
    AddressTable::Transmit transmit;  // Of a send or a read.
    // Of a send or a receive.
    std::byte* buffer = nullptr;
    void* descriptor = nullptr;
    SendId send_id;
    // Of a read.
    ReadId read_id;
    bool is_in_flight = false;
  };
  struct Completion {
    Operation* operation;
    std::size_t size;
    bool succeeded;
  };
  // Buffers take whole pages, since a provider that is safe for forks withholds the pages that it
  // has registered from a child process. Anything else that shared one would be missing there.
  struct alignas(4096) Page {
    std::array<std::byte, 4096> bytes;
  };

  bool is_served_by_card() const override { return traits_.card_serves_reads; }
  std::shared_ptr<MemoryRegion> region_for(ByteView bytes, Role role) override {
    return regions_.region_for(bytes, role);
  }
  bool withdraw(MemoryRegion& source) override;
  void release_unmapped() override { regions_.release_unmapped(); }
  bool read(Address peer, RemoteAddress from, std::span<std::byte> to,
            const MemoryRegion& destination, ReadId read_id) override;
  bool await_reads(std::uint64_t link, std::uint32_t get) override;

  // Returns the result of `fi_enable`.
  [[nodiscard]] int open_endpoint();
  void open_queue();
  // These two return libfabric's error code, and change nothing if that is not 0.
  int register_memory(ByteView bytes, std::uint64_t access, FabricPointer<fid_mr>& region);
  [[nodiscard]] int add_slab(std::vector<Operation*>& pool, Operation::Kind kind);
  void post_receives();
  void flush_injects();
  // Takes the last operation of `pool`, unless `result` says that the provider is full.
  bool on_posted(std::vector<Operation*>& pool, ssize_t result);
  // Moves one batch from the provider's queue to `completions_`.
  void read_queue();
  void on_completed(void* context, std::size_t size, bool succeeded);
  void report(const Completion& completion, Handler& handler);

  FabricPointer<fi_info> provider_;
  ProviderTraits traits_;
  FabricPointer<fid_fabric> fabric_;
  FabricPointer<fid_domain> domain_;
  std::unique_ptr<AddressTable> addresses_;
  FabricPointer<fid_cq> queue_;
  std::vector<std::unique_ptr<Page[]>> slabs_;
  std::vector<FabricPointer<fid_mr>> slab_regions_;
  RegionCache regions_;
  std::deque<Operation> operations_;
  FabricPointer<fid_ep> endpoint_;  // Null once it has been shut down.
  int descriptor_ = -1;
  std::mt19937_64 key_generator_{std::random_device{}()};

  std::vector<Operation*> free_to_send_;
  std::vector<Operation*> free_to_receive_;
  std::vector<Operation*> free_to_read_;
  std::deque<Completion> completions_;  // For the next `poll` to report.
};

}  // namespace tocsin::transport
