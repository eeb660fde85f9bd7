// Endpoints, address tables and completion queues, and the faults that strike operations.
#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <chrono>
#include <cstdio>
#include <cstring>
#include <deque>
#include <list>
#include <map>
#include <random>
#include <set>
#include <utility>

#include "provider.hpp"

namespace checking {
namespace {

using Clock = std::chrono::steady_clock;

std::mt19937_64 generator{std::random_device{}()};

bool strikes(const char* fault) { return setting(fault) > 0 && generator() % setting(fault) == 0; }

struct AddressTable : fid_av {
  Domain* domain = nullptr;
  std::map<fi_addr_t, Name> peers;
  std::set<std::uint64_t> broken;  // The ids of endpoints.
};

struct Operation {
  void* context = nullptr;  // Null for an inject.
  char* buffer = nullptr;
  std::size_t size = 0;
  Region* region = nullptr;
  fi_addr_t peer = FI_ADDR_UNSPEC;
  std::vector<char> injected;
  std::optional<RemoteRange> source;  // Of a read.
  std::optional<KeyEntry> source_at_start;
  Clock::time_point due;
  bool is_lost = false;
};

struct Endpoint : fid_ep {
  Domain* domain = nullptr;
  AddressTable* addresses = nullptr;
  Name name;
  int socket = -1;
  std::list<Operation> transmits;
  std::deque<Operation> receives;
  std::deque<fi_cq_err_entry> completions;
  std::set<void*> contexts;  // Of the operations whose completions have not been read.
};

struct Queue : fid_cq {
  Domain* domain = nullptr;
  Endpoint* endpoint = nullptr;
};

template <typename Object>
int close_child(fid* handle) {
  --as<Object>(handle).domain->children;
  delete &as<Object>(handle);
  return 0;
}

template <typename Object>
Object* make_child(fid_domain* domain) {
  static fi_ops calls{.close = close_child<Object>};
  auto* const object = new Object{};
  object->fid.ops = &calls;
  object->domain = &as<Domain>(domain);
  ++object->domain->children;
  return object;
}

sockaddr_un socket_address_of(const Name& name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  std::snprintf(address.sun_path + 1, sizeof address.sun_path - 1, "checking-provider-%lx-%lx",
                name.network_id, name.endpoint);
  return address;
}

// Operations

void begin(Endpoint& endpoint, const Operation& operation) {
  if (operation.context == nullptr) return;
  require(endpoint.contexts.insert(operation.context).second,
          "a context serves one operation at a time");
  if (profile().mode != 0) std::memset(operation.context, 0xcc, sizeof(fi_context2));
  if (operation.region != nullptr) ++operation.region->operations;
}

void complete(Endpoint& endpoint, const Operation& operation, std::size_t size, int error) {
  if (operation.context == nullptr) return;
  if (operation.region != nullptr) --operation.region->operations;
  endpoint.completions.push_back({.op_context = operation.context, .len = size, .err = error});
}

ssize_t post(Endpoint& endpoint, Operation operation) {
  require(operation.size <= endpoint.domain->message_max, "an operation is within max_msg_size");
  require(endpoint.addresses->peers.contains(operation.peer), "a peer is in the address table");
  if (endpoint.transmits.size() == profile().transmit_depth) return -FI_EAGAIN;
  if (operation.source) {
    if (strikes("CHECKED_BUSY")) return -FI_EAGAIN;
    operation.source->owner = endpoint.addresses->peers[operation.peer];
    operation.source_at_start = look_up(*operation.source);
  } else {
    ++counts.sends_in_a_row;
    counts.copied_bytes += static_cast<long>(operation.size);
  }
  if (strikes("CHECKED_DELAY"))
    operation.due = Clock::now() + std::chrono::microseconds(generator() % 20'000);
  operation.is_lost = strikes("CHECKED_LOSE");
  begin(endpoint, operation);
  endpoint.transmits.push_back(std::move(operation));
  return 0;
}

// These two return the operation's error number, which is 0 for success, or EAGAIN.
int carry_out_read(const Operation& read) {
  if (read.is_lost || access("hold", F_OK) == 0) return EAGAIN;
  std::optional<std::vector<char>> bytes = fetch(*read.source, read.source_at_start);
  if (!bytes) {
    ++counts.refused_reads;
    return EACCES;
  }
  if (strikes("CHECKED_CORRUPT")) bytes->back() ^= 1;
  std::ranges::copy(*bytes, read.buffer);
  counts.read_bytes += static_cast<long>(read.size);
  return 0;
}

int carry_out_send(const Endpoint& endpoint, const Operation& send, const Name& receiver) {
  if (send.is_lost) return 0;
  std::vector<char> bytes =
      send.buffer != nullptr ? std::vector(send.buffer, send.buffer + send.size) : send.injected;
  if (strikes("CHECKED_CORRUPT")) bytes.back() ^= 1;
  const sockaddr_un address = socket_address_of(receiver);
  const ssize_t sent = sendto(endpoint.socket, bytes.data(), bytes.size(), 0,
                              reinterpret_cast<const sockaddr*>(&address), sizeof address);
  return sent < 0 ? errno : 0;
}

void make_progress(Endpoint& endpoint) {
  if (static Clock::time_point next_print; Clock::now() > next_print) {
    print_counts();
    next_print = Clock::now() + std::chrono::milliseconds(100);
  }
  endpoint.transmits.remove_if([&](const Operation& operation) {
    if (Clock::now() < operation.due) return false;
    const Name& peer = endpoint.addresses->peers.at(operation.peer);
    int error = EIO;
    if (!endpoint.addresses->broken.contains(peer.endpoint))
      error =
          operation.source ? carry_out_read(operation) : carry_out_send(endpoint, operation, peer);
    if (error == EAGAIN) return false;
    if (strikes("CHECKED_FAIL")) error = EIO;
    if (error != 0 && std::exchange(counts.sends_in_a_row, 0) > 0) print_counts();
    if (error != 0 && profile().error_breaks_connection)
      endpoint.addresses->broken.insert(peer.endpoint);
    complete(endpoint, operation, 0, error);
    return true;
  });
  for (; !endpoint.receives.empty(); endpoint.receives.pop_front()) {
    const Operation& receive = endpoint.receives.front();
    const ssize_t size = recv(endpoint.socket, receive.buffer, receive.size, MSG_TRUNC);
    if (size < 0) break;
    require(static_cast<std::size_t>(size) <= receive.size, "a message fits its receive buffer");
    complete(endpoint, receive, size, 0);
  }
}

ssize_t post_receive(fid_ep* handle, void* buffer, std::size_t size, void* descriptor,
                     fi_addr_t /*source*/, void* context) {
  Endpoint& endpoint = as<Endpoint>(handle);
  endpoint.receives.push_back({context, static_cast<char*>(buffer), size,
                               check_descriptor(descriptor, buffer, size, FI_RECV)});
  begin(endpoint, endpoint.receives.back());
  return 0;
}

ssize_t post_send(fid_ep* handle, const void* buffer, std::size_t size, void* descriptor,
                  fi_addr_t peer, void* context) {
  return post(as<Endpoint>(handle), {context, static_cast<char*>(const_cast<void*>(buffer)), size,
                                     check_descriptor(descriptor, buffer, size, FI_SEND), peer});
}

ssize_t inject(fid_ep* handle, const void* buffer, std::size_t size, fi_addr_t peer) {
  require(size <= profile().inject_size, "an inject is within inject_size");
  const auto* const bytes = static_cast<const char*>(buffer);
  const ssize_t result =
      post(as<Endpoint>(handle), {.size = size, .peer = peer, .injected = {bytes, bytes + size}});
  if (result == 0) ++counts.injects;
  make_progress(as<Endpoint>(handle));
  return result;
}

ssize_t post_read(fid_ep* handle, void* buffer, std::size_t size, void* descriptor, fi_addr_t peer,
                  std::uint64_t address, std::uint64_t key, void* context) {
  return post(as<Endpoint>(handle),
              {.context = context,
               .buffer = static_cast<char*>(buffer),
               .size = size,
               .region = check_descriptor(descriptor, buffer, size, FI_READ),
               .peer = peer,
               .source = RemoteRange{.key = key, .address = address, .size = size}});
}

// Completion queues

ssize_t read_queue(fid_cq* handle, void* entries, std::size_t count_max) {
  Endpoint& endpoint = *as<Queue>(handle).endpoint;
  make_progress(endpoint);
  std::size_t count = 0;
  for (auto& ended = endpoint.completions;
       count < count_max && !ended.empty() && ended.front().err == 0; ended.pop_front()) {
    endpoint.contexts.erase(ended.front().op_context);
    static_cast<fi_cq_msg_entry*>(entries)[count++] = {.op_context = ended.front().op_context,
                                                       .len = ended.front().len};
  }
  if (count > 0) return static_cast<ssize_t>(count);
  return endpoint.completions.empty() ? -FI_EAGAIN : -FI_EAVAIL;
}

ssize_t read_error(fid_cq* handle, fi_cq_err_entry* entry, std::uint64_t /*flags*/) {
  Endpoint& endpoint = *as<Queue>(handle).endpoint;
  if (endpoint.completions.empty() || endpoint.completions.front().err == 0) return -FI_EAGAIN;
  *entry = endpoint.completions.front();
  endpoint.contexts.erase(entry->op_context);
  endpoint.completions.pop_front();
  return 1;
}

int open_queue(fid_domain* domain, fi_cq_attr* wanted, fid_cq** made, void* /*context*/) {
  static fi_ops_cq calls{.read = read_queue, .readerr = read_error};
  require(profile().name != "efa" || wanted->wait_obj == FI_WAIT_NONE,
          "a queue has no wait object, which would turn off the direct data path");
  if (wanted->wait_obj != FI_WAIT_NONE || wanted->format != FI_CQ_FORMAT_MSG) return -FI_ENOSYS;
  *made = make_child<Queue>(domain);
  (*made)->fid.fclass = FI_CLASS_CQ;
  (*made)->ops = &calls;
  return 0;
}

// Address tables

int insert_address(fid_av* handle, const void* name, std::size_t /*count*/, fi_addr_t* address,
                   std::uint64_t /*flags*/, void* /*context*/) {
  auto& peers = as<AddressTable>(handle).peers;
  Name added;
  std::memcpy(&added, name, sizeof added);
  for (const auto& [known, peer] : peers)
    require(peer.endpoint != added.endpoint, "an address is in the table only once");
  for (*address = 0; !peers.emplace(*address, added).second;) ++*address;
  counts.addresses = std::ssize(peers);
  return 1;
}

// Injects that are still queued for the peer are dropped, as when a connection closes.
int remove_address(fid_av* handle, fi_addr_t* address, std::size_t /*count*/,
                   std::uint64_t /*flags*/) {
  auto& peers = as<AddressTable>(handle).peers;
  if (setting("FI_AV_REMOVE_CLEANUP") != 0)
    as<AddressTable>(handle).broken.erase(peers.at(*address).endpoint);
  require(peers.erase(*address) == 1, "an address is removed only once");
  static_cast<Endpoint*>(handle->fid.context)->transmits.remove_if([&](const Operation& operation) {
    require(operation.peer != *address || operation.context == nullptr,
            "an address stays until its operations have ended");
    return operation.peer == *address;
  });
  counts.addresses = std::ssize(peers);
  return 0;
}

int open_address_table(fid_domain* domain, fi_av_attr* wanted, fid_av** made, void* /*context*/) {
  static fi_ops_av calls{.insert = insert_address, .remove = remove_address};
  require(wanted->type != FI_AV_MAP || setting("CHECKED_RELEASE", 2) == 1,
          "FI_AV_MAP is deprecated");
  *made = make_child<AddressTable>(domain);
  (*made)->ops = &calls;
  return 0;
}

// Endpoints

int bind_endpoint(fid* handle, fid* part, std::uint64_t /*flags*/) {
  Endpoint& endpoint = as<Endpoint>(handle);
  if (part->fclass == FI_CLASS_CQ) {
    as<Queue>(part).endpoint = &endpoint;
  } else {
    endpoint.addresses = &as<AddressTable>(part);
    part->context = &endpoint;
  }
  return 0;
}

int enable_endpoint(fid* handle, int /*command*/, void* /*argument*/) {
  Endpoint& endpoint = as<Endpoint>(handle);
  require(endpoint.addresses != nullptr, "an endpoint has an address table before it is enabled");
  Domain& domain = *endpoint.domain;
  domain.keys.endpoint = generator();
  ++counts.endpoints;
  endpoint.name = {domain.keys.endpoint, own_pid(), &domain.keys, domain.network_id};
  endpoint.socket = socket(AF_UNIX, SOCK_DGRAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  const int buffer_size = 16 << 20;  // So that one stopped peer does not block the others.
  setsockopt(endpoint.socket, SOL_SOCKET, SO_SNDBUFFORCE, &buffer_size, sizeof buffer_size);
  const sockaddr_un address = socket_address_of(endpoint.name);
  return bind(endpoint.socket, reinterpret_cast<const sockaddr*>(&address), sizeof address);
}

int close_endpoint(fid* handle) {
  Endpoint& endpoint = as<Endpoint>(handle);
  if (endpoint.domain->bound_regions > 0) return -FI_EBUSY;
  if ((profile().mr_mode & FI_MR_ENDPOINT) == 0) {
    for (const Operation& operation : endpoint.transmits)
      complete(endpoint, operation, 0, ECANCELED);
    for (const Operation& operation : endpoint.receives)
      complete(endpoint, operation, 0, ECANCELED);
  }
  endpoint.domain->keys.endpoint = 0;
  counts.sends_in_a_row = counts.addresses = 0;
  print_counts();
  close(endpoint.socket);
  return close_child<Endpoint>(handle);
}

int name_endpoint(fid* handle, void* name, std::size_t* size) {
  *size = sizeof(Name);
  std::memcpy(name, &as<Endpoint>(handle).name, *size);
  return 0;
}

int open_endpoint(fid_domain* domain, fi_info* offer, fid_ep** made, void* /*context*/) {
  static fi_ops calls{.close = close_endpoint, .bind = bind_endpoint, .control = enable_endpoint};
  static fi_ops_cm naming_calls{.getname = name_endpoint};
  static fi_ops_msg message_calls{.recv = post_receive, .send = post_send, .inject = inject};
  static fi_ops_rma memory_calls{.read = post_read};
  *made = make_child<Endpoint>(domain);
  (*made)->fid.ops = &calls;
  (*made)->cm = &naming_calls;
  (*made)->msg = &message_calls;
  if ((offer->caps & FI_RMA) != 0) (*made)->rma = &memory_calls;
  return 0;
}

}  // namespace

fi_ops_domain domain_calls{.size = sizeof domain_calls,
                           .av_open = open_address_table,
                           .cq_open = open_queue,
                           .endpoint = open_endpoint};

}  // namespace checking
