#include "transport/fabric/endpoint.hpp"

#include <rdma/fi_cm.h>
#include <rdma/fi_errno.h>

#include <algorithm>
#include <span>
#include <tuple>
#include <utility>

#include "base/copy_bytes.hpp"
#include "transport/fabric/packet.hpp"
#include "transport/fabric/provider.hpp"

namespace tocsin::transport {
namespace {

constexpr int receive_slab_count = 2;
constexpr std::size_t name_max = 256;
constexpr int port_tries_max = 100;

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

FabricEndpoint::FabricEndpoint(FabricPointer<fi_info> provider) : provider_(std::move(provider)) {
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
  signals_arrivals_ = descriptor_ >= 0 && is_known_to_signal_arrivals(*provider_);
  for (int slab = 0; slab < receive_slab_count; ++slab) add_slab(free_to_receive_, true);
  add_slab(free_to_send_, false);
  post_receives();
}

FabricEndpoint::~FabricEndpoint() {
  if (close_endpoint(std::move(endpoint_), std::move(regions_))) return;
  for (std::unique_ptr<Slab>& slab : slabs_) std::ignore = slab.release();
}

int FabricEndpoint::open_endpoint() {
  fi_av_attr attributes{.type = provider_->domain_attr->av_type};
  addresses_ = create<fid_av>("make an address table", fi_av_open, domain_.get(), &attributes);
  open_queue();
  endpoint_ = create<fid_ep>("make an endpoint", fi_endpoint, domain_.get(), provider_.get());
  check_fabric(fi_ep_bind(endpoint_.get(), &addresses_->fid, 0), "bind its address table");
  check_fabric(fi_ep_bind(endpoint_.get(), &queue_->fid, FI_TRANSMIT | FI_RECV), "bind its queue");
  return fi_enable(endpoint_.get());
}

void FabricEndpoint::open_queue() {
  fi_cq_attr attributes{.format = FI_CQ_FORMAT_MSG, .wait_obj = FI_WAIT_FD};
  fid_cq* queue = nullptr;
  if (fi_cq_open(domain_.get(), &attributes, &queue, nullptr) != 0) {
    attributes.wait_obj = FI_WAIT_NONE;
    check_fabric(fi_cq_open(domain_.get(), &attributes, &queue, nullptr), "make a queue");
  } else if (fi_control(&queue->fid, FI_GETWAIT, &descriptor_) != 0) {
    descriptor_ = -1;
  }
  queue_.reset(queue);
}

void FabricEndpoint::add_slab(std::vector<Buffer*>& pool, bool receives) {
  auto slab = std::make_unique_for_overwrite<Slab>();
  auto region = create<fid_mr>("register memory (see `ulimit -l`)", fi_mr_reg, domain_.get(),
                               slab.get(), sizeof(Slab), FI_SEND | FI_RECV, 0, slabs_.size(), 0);
  if ((provider_->domain_attr->mr_mode & FI_MR_ENDPOINT) != 0) {
    check_fabric(fi_mr_bind(region.get(), &endpoint_->fid, 0), "bind memory");
    check_fabric(fi_mr_enable(region.get()), "enable memory");
  }
  for (Buffer& buffer : slab->buffers) {
    buffer.registration = fi_mr_desc(region.get());
    buffer.receives = receives;
    pool.push_back(&buffer);
  }
  slabs_.push_back(std::move(slab));
  regions_.push_back(std::move(region));
}

Bytes FabricEndpoint::name() const {
  Bytes name(name_max);
  std::size_t size = name.size();
  check_fabric(fi_getname(&endpoint_->fid, name.data(), &size), "name its endpoint");
  name.resize(size);
  return name;
}

std::optional<Datagrams::Address> FabricEndpoint::resolve(ByteView name) {
  // The provider reads a name of its own length, even if the peer's provider sent a shorter one.
  std::array<std::byte, name_max + 1> padded{};
  if (name.size() > name_max) return std::nullopt;
  copy_bytes(name, padded.data());
  fi_addr_t address = FI_ADDR_NOTAVAIL;
  if (fi_av_insert(addresses_.get(), padded.data(), 1, &address, 0, nullptr) != 1) return {};
  return address;
}

bool FabricEndpoint::send(Address peer, ByteView datagram, SendId send_id) {
  // The pool grows, so that sends stuck on the way to one peer never block those to another.
  if (free_to_send_.empty()) add_slab(free_to_send_, false);
  Buffer& buffer = *free_to_send_.back();
  copy_bytes(datagram, buffer.bytes.data());
  buffer.send_id = send_id;
  const ssize_t result = fi_send(endpoint_.get(), buffer.bytes.data(), datagram.size(),
                                 buffer.registration, peer, &buffer.context);
  if (result == -FI_EAGAIN) return false;
  if (result == 0) {
    free_to_send_.pop_back();
  } else {
    refused_sends_.push_back(send_id);
  }
  return true;
}

void FabricEndpoint::post_receives() {
  for (; !free_to_receive_.empty(); free_to_receive_.pop_back()) {
    Buffer& buffer = *free_to_receive_.back();
    // A provider may report more bytes than it wrote, and an old token must not vouch for those.
    std::fill_n(buffer.bytes.begin(), sizeof(FabricPacketHeader), std::byte{});
    if (fi_recv(endpoint_.get(), buffer.bytes.data(), buffer.bytes.size(), buffer.registration,
                FI_ADDR_UNSPEC, &buffer.context) != 0) {
      return;
    }
  }
}

bool FabricEndpoint::poll(Handler& handler) {
  const std::vector<SendId> refused = std::exchange(refused_sends_, {});
  for (const SendId send_id : refused) handler.on_sent(send_id, false);
  std::array<fi_cq_msg_entry, 32> entries;
  const ssize_t count = fi_cq_read(queue_.get(), entries.data(), entries.size());
  for (const fi_cq_msg_entry& entry : std::span(entries).first(std::max<ssize_t>(count, 0))) {
    finish(entry.op_context, entry.len, true, handler);
  }
  fi_cq_err_entry failure{};
  const bool failed = count == -FI_EAVAIL && fi_cq_readerr(queue_.get(), &failure, 0) == 1;
  if (failed) finish(failure.op_context, 0, false, handler);
  post_receives();
  return count > 0 || failed || !refused.empty();
}

void FabricEndpoint::finish(void* context, std::size_t size, bool succeeded, Handler& handler) {
  if (context == nullptr) return;  // A provider error that concerns none of our operations.
  Buffer& buffer = *static_cast<Buffer*>(context);
  if (!buffer.receives) {
    handler.on_sent(buffer.send_id, succeeded);
    free_to_send_.push_back(&buffer);
    return;
  }
  if (succeeded && size <= datagram_max) handler.on_datagram(ByteView(buffer.bytes).first(size));
  free_to_receive_.push_back(&buffer);
}

bool FabricEndpoint::prepare_to_sleep() {
  if (!refused_sends_.empty()) return false;
  fid* queue = &queue_->fid;
  return descriptor_ < 0 || fi_trywait(fabric_.get(), &queue, 1) != -FI_EAGAIN;
}

}  // namespace tocsin::transport
