#include "transport/fabric/endpoint.hpp"

#include <rdma/fi_cm.h>
#include <rdma/fi_errno.h>
#include <rdma/fi_rma.h>

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/copy_bytes.hpp"
#include "base/error.hpp"
#include "base/time.hpp"
#include "transport/fabric/packet.hpp"

namespace tocsin::transport {
namespace {

constexpr int receive_slab_count = 2;
constexpr std::size_t buffers_per_slab = 32;
// Above this size, a provider that copies an injected message saves little by having no completion.
constexpr std::size_t inject_max = 4096;
// Ample for a working fabric to finish the reads that a link has in flight.
constexpr Duration read_wait_max = 2ms;
constexpr int port_tries_max = 100;
// The address vector grows by this many peers at a time.
constexpr std::size_t addresses_per_step = 64;

// Calls one of libfabric's constructors, whose last two parameters are the result and a context.
template <typename Object>
FabricPointer<Object> create(std::string_view action, auto constructor, auto... arguments) {
  Object* object = nullptr;
  check_fabric(constructor(arguments..., &object, nullptr), action);
  return FabricPointer<Object>(object);
}

}  // namespace

bool close_endpoint(FabricPointer<fid_ep> endpoint, std::vector<FabricPointer<fid_mr>> regions) {
  fid* const handle = &endpoint.release()->fid;
  if (fi_close(handle) == 0) return true;
  regions.clear();
  return fi_close(handle) == 0;
}

FabricEndpoint::FabricEndpoint(FabricPointer<fi_info> provider)
    : provider_(std::move(provider)),
      traits_(traits_of(*provider_)),
      regions_(provider_->domain_attr->mr_mode, [this](ByteView bytes, std::uint64_t access) {
        FabricPointer<fid_mr> region;
        register_memory(bytes, access, region);
        return region;
      }) {
  fabric_ =
      create<fid_fabric>("open the fabric", fabric_library().open_fabric, provider_->fabric_attr);
  domain_ =
      create<fid_domain>("open the network device", fi_domain, fabric_.get(), provider_.get());
  // The TCP providers bind a port with SO_REUSEADDR when the endpoint is made, and listen only when
  // it is enabled. In between, another process can bind the same port, and the second to listen
  // fails. A new endpoint then gets another port.
  int enabled = open_endpoint();
  for (int tries = 1; enabled == -FI_EADDRINUSE && tries < port_tries_max; ++tries) {
    // libfabric 1.17 crashes in a queue that was once bound to a failed endpoint.
    endpoint_.reset();
    queue_.reset();
    addresses_.reset();
    enabled = open_endpoint();
  }
  check_fabric(enabled, "start an endpoint");
  constexpr std::string_view registering = "register memory (see `ulimit -l`)";
  for (int slab = 0; slab < receive_slab_count; ++slab)
    check_fabric(add_slab(free_to_receive_, Operation::Kind::receive), registering);
  check_fabric(add_slab(free_to_send_, Operation::Kind::send), registering);
  post_receives();
}

void FabricEndpoint::shut_down() {
  if (!endpoint_) return;
  std::vector<FabricPointer<fid_mr>> regions = regions_.take_handles();
  const bool has_used_programs_memory = !regions.empty();
  std::ranges::move(slab_regions_, std::back_inserter(regions));
  if (!close_endpoint(std::move(endpoint_), std::move(regions))) {
    // Ending the process is then the only way to stop the provider.
    TOCSIN_ASSERT(!has_used_programs_memory);
    for (std::unique_ptr<Page[]>& slab : slabs_) std::ignore = slab.release();
  }
  completions_.clear();
}

int FabricEndpoint::open_endpoint() {
  fi_av_attr attributes{.type = provider_->domain_attr->av_type, .count = addresses_per_step};
  addresses_ = std::make_unique<AddressTable>(
      create<fid_av>("make an address table", fi_av_open, domain_.get(), &attributes),
      traits_.transmits_max);
  open_queue();
  endpoint_ = create<fid_ep>("make an endpoint", fi_endpoint, domain_.get(), provider_.get());
  check_fabric(fi_ep_bind(endpoint_.get(), addresses_->handle(), 0), "bind its address table");
  check_fabric(fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "bind its queue");
  return fi_enable(endpoint_.get());
}

void FabricEndpoint::open_queue() {
  fi_cq_attr attributes{.format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_FD};
  fid_cq* queue = nullptr;
  if (traits_.is_slowed_by_descriptor ||
      fi_cq_open(domain_.get(), &attributes, &queue, nullptr) != 0) {
    attributes.wait_obj = FI_WAIT_NONE;
    check_fabric(fi_cq_open(domain_.get(), &attributes, &queue, nullptr), "make a queue");
  } else if (fi_control(&queue->fid, FI_GETWAIT, &descriptor_) != 0) {
    descriptor_ = -1;
  }
  queue_.reset(queue);
}

int FabricEndpoint::register_memory(ByteView bytes, std::uint64_t access,
                                    FabricPointer<fid_mr>& region) {
  const fi_domain_attr& domain = *provider_->domain_attr;
  // A provider that chooses keys itself ignores this one.
  const std::uint64_t key =
      key_generator_() >> (64 - 8 * std::clamp<std::size_t>(domain.mr_key_size, 1, 8));
  fid_mr* made = nullptr;
  int result =
      fi_mr_reg(domain_.get(), bytes.data(), bytes.size(), access, 0, key, 0, &made, nullptr);
  if (result != 0) return result;
  region.reset(made);
  if ((domain.mr_mode & FI_MR_ENDPOINT) == 0) return 0;
  result = fi_mr_bind(made, &endpoint_->fid, 0);
  if (result == 0) result = fi_mr_enable(made);
  if (result != 0) region.reset();
  return result;
}

int FabricEndpoint::add_slab(std::vector<Operation*>& pool, Operation::Kind kind) {
  const std::size_t pages_per_buffer = (size_max() + sizeof(Page) - 1) / sizeof(Page);
  const std::size_t page_count = buffers_per_slab * pages_per_buffer;
  auto slab = std::make_unique_for_overwrite<Page[]>(page_count);
  const std::span pages(slab.get(), page_count);
  FabricPointer<fid_mr> region;
  if (const int error = register_memory(std::as_bytes(pages), FI_SEND | FI_RECV, region))
    return error;
  for (std::size_t page = 0; page < page_count; page += pages_per_buffer) {
    operations_.push_back(
        {.kind = kind, .buffer = pages[page].bytes.data(), .descriptor = fi_mr_desc(region.get())});
    pool.push_back(&operations_.back());
  }
  slabs_.push_back(std::move(slab));
  slab_regions_.push_back(std::move(region));
  return 0;
}

Bytes FabricEndpoint::name() const {
  if (!endpoint_) return {};
  Bytes name(endpoint_name_max);
  std::size_t size = name.size();
  check_fabric(fi_getname(&endpoint_->fid, name.data(), &size), "name its endpoint");
  name.resize(size);
  return name;
}

std::optional<Datagrams::Address> FabricEndpoint::resolve(ByteView name) {
  return endpoint_ ? addresses_->resolve(name) : std::nullopt;
}

Datagrams::SendResult FabricEndpoint::send(Address peer, ByteView head, ByteView payload,
                                           SendId send_id, bool may_inject) {
  // The pool grows, so that sends stuck on the way to one peer never block those to another.
  if (free_to_send_.empty() && add_slab(free_to_send_, Operation::Kind::send) != 0)
    return SendResult::refused;
  Operation& send = *free_to_send_.back();
  send.send_id = send_id;
  const std::size_t size = head.size() + payload.size();
  const bool injects = may_inject && addresses_->may_inject() &&
                       size <= std::min(inject_max, provider_->tx_attr->inject_size);
  const auto transmit = [&](fi_addr_t address) -> ssize_t {
    if (size > size_max())
      return -FI_EMSGSIZE;  // It was cut before a restore, for another provider.
    copy_bytes(head, send.buffer);
    copy_bytes(payload, send.buffer + head.size());
    return injects ? fi_inject(endpoint_.get(), send.buffer, size, address)
                   : fi_send(endpoint_.get(), send.buffer, size, send.descriptor, address,
                             &send.context);
  };
  const ssize_t result = injects ? addresses_->inject(peer, transmit)
                                 : addresses_->post(peer, send.transmit, transmit);
  if (injects && result == 0) return SendResult::injected;
  return on_posted(free_to_send_, result) ? SendResult::posted : SendResult::refused;
}

// Sends a datagram that is too short to be a packet, for the sake of its completion. Otherwise idle
// peers could hold all the injects that are allowed, and busy peers would get none.
void FabricEndpoint::flush_injects() {
  constexpr std::array<std::byte, 1> filler{};
  for (const Address peer : addresses_->peers_to_flush()) {
    if (free_to_send_.empty()) return;  // The rest can wait, rather than make the pool grow.
    std::ignore = send(peer, filler, {}, {}, false);
  }
}

bool FabricEndpoint::on_posted(std::vector<Operation*>& pool, ssize_t result) {
  if (result == -FI_EAGAIN) return false;
  pool.back()->is_in_flight = result == 0;
  if (result != 0) completions_.push_back({pool.back(), 0, false});
  pool.pop_back();
  return true;
}

void FabricEndpoint::post_receives() {
  for (; !free_to_receive_.empty(); free_to_receive_.pop_back()) {
    Operation& receive = *free_to_receive_.back();
    // A provider may report more bytes than it wrote, and an old token must not vouch for those.
    std::fill_n(receive.buffer, sizeof(FabricPacketHeader), std::byte{});
    if (fi_recv(endpoint_.get(), receive.buffer, size_max(), receive.descriptor, FI_ADDR_UNSPEC,
                &receive.context) != 0) {
      return;
    }
  }
}

Rdma* FabricEndpoint::rdma() {
  return endpoint_ && traits_.obstacle_to_rdma.empty() ? static_cast<Rdma*>(this) : nullptr;
}

bool FabricEndpoint::withdraw(MemoryRegion& source) {
  return traits_.withdrawal == Withdrawal::by_closing_region && regions_.close(source);
}

bool FabricEndpoint::read(Address peer, RemoteAddress from, std::span<std::byte> to,
                          const MemoryRegion& destination, ReadId read_id) {
  if (free_to_read_.empty()) free_to_read_.push_back(&operations_.emplace_back());
  Operation& read = *free_to_read_.back();
  read.read_id = read_id;
  const ssize_t result = addresses_->post(peer, read.transmit, [&](fi_addr_t address) {
    return fi_read(endpoint_.get(), to.data(), to.size(), destination.descriptor, address,
                   from.address, from.key, &read.context);
  });
  return on_posted(free_to_read_, result);
}

bool FabricEndpoint::await_reads(std::uint64_t link, std::uint32_t get) {
  const auto is_awaited = [&](const Operation& operation) {
    return operation.kind == Operation::Kind::read && operation.is_in_flight &&
           operation.read_id.link == link && operation.read_id.get == get;
  };
  const Instant deadline = Clock::now() + read_wait_max;
  while (std::ranges::any_of(operations_, is_awaited)) {
    if (Clock::now() > deadline) return false;
    read_queue();
  }
  return true;
}

void FabricEndpoint::read_queue() {
  std::array<fi_cq_msg_entry, 32> entries;
  const ssize_t count = fi_cq_read(queue_.get(), entries.data(), entries.size());
  for (const fi_cq_msg_entry& entry : std::span(entries).first(std::max<ssize_t>(count, 0))) {
    on_completed(entry.op_context, entry.len, true);
  }
  if (count != -FI_EAVAIL) return;
  fi_cq_err_entry failure{};
  if (fi_cq_readerr(queue_.get(), &failure, 0) == 1) on_completed(failure.op_context, 0, false);
}

void FabricEndpoint::on_completed(void* context, std::size_t size, bool succeeded) {
  if (context == nullptr) return;  // An error of an inject, or of no operation at all.
  Operation& operation = *static_cast<Operation*>(context);
  operation.is_in_flight = false;
  completions_.push_back({&operation, size, succeeded});
  if (operation.kind == Operation::Kind::receive) return;
  addresses_->on_completed(operation.transmit);
  if (!succeeded && traits_.keeps_broken_connections)
    addresses_->reconnect(operation.transmit.peer);
}

bool FabricEndpoint::poll(Handler& handler) {
  if (!endpoint_) return false;
  // Here, and not after the reports, so that the reply to a message does not wait for it.
  post_receives();
  read_queue();
  const bool any = !completions_.empty();
  while (!completions_.empty()) {
    const Completion completion = completions_.front();
    completions_.pop_front();
    report(completion, handler);
  }
  return any;
}

void FabricEndpoint::report(const Completion& completion, Handler& handler) {
  Operation& operation = *completion.operation;
  switch (operation.kind) {
    case Operation::Kind::send:
      handler.on_sent(operation.send_id, completion.succeeded);
      return free_to_send_.push_back(&operation);
    case Operation::Kind::read:
      handler.on_read(operation.read_id, completion.succeeded);
      return free_to_read_.push_back(&operation);
    case Operation::Kind::receive:
      if (completion.succeeded && completion.size <= size_max())
        handler.on_datagram({operation.buffer, completion.size});
      return free_to_receive_.push_back(&operation);
  }
}

void FabricEndpoint::on_tick() {
  if (!endpoint_) return;
  addresses_->remove_idle();
  flush_injects();
  regions_.release_unmapped();
}

bool FabricEndpoint::prepare_to_sleep() {
  if (!completions_.empty()) return false;
  fid* queue = &queue_->fid;
  return !endpoint_ || descriptor_ < 0 || fi_trywait(fabric_.get(), &queue, 1) != -FI_EAGAIN;
}

}  // namespace tocsin::transport
