// A libfabric.so.1 that passes every call to the real library, $REAL_LIBFABRIC, and gives its `tcp`
// provider the quirk of some real provider. $QUIRK names it:
//
//   short-messages  As `efa-direct`, it ends at 8,928 bytes, unless the hints ask for more.
//   send-errors     fi_send fails for all but short messages, so probes pass and data does not.
//   psm3            It has that name, and leaves a shared segment mapped, if PSM3_DEVICES allows.
//   psm3-first      An offer of that name comes before the others.
//   vanishes        It has no offer if the file `unplugged` existed when the library was loaded.
//
// It prints a line `quirk KEY=1` the first time that something of note happens.
#include <dlfcn.h>
#include <fcntl.h>
#include <rdma/fi_endpoint.h>
#include <rdma/fi_errno.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <unistd.h>

enum { short_limit = 8928, probe_size_max = 128 };

#define REAL(function) ((__typeof__(function)*)dlsym(real, #function))
#define NOTE(key)                           \
  do {                                      \
    static bool is_noted;                   \
    if (!is_noted) puts("quirk " key "=1"); \
    is_noted = true;                        \
    fflush(stdout);                         \
  } while (0)

static void* real;
static bool is_unplugged;
static size_t message_limit;
static struct fi_ops_fabric fabric_calls, real_fabric_calls;
static struct fi_ops_domain domain_calls, real_domain_calls;
static struct fi_ops_msg message_calls, real_message_calls;

static bool has(const char* quirk) { return strcmp(getenv("QUIRK"), quirk) == 0; }

__attribute__((constructor)) static void load(void) {
  real = dlopen(getenv("REAL_LIBFABRIC"), RTLD_NOW | RTLD_DEEPBIND);
  is_unplugged = has("vanishes") && access("unplugged", F_OK) == 0;
}

__attribute__((destructor)) static void unload(void) { dlclose(real); }

// A link that has fallen back sends a probe before it tries a packet on the fabric again.
static bool refuses(const void* data, size_t size) {
  static char refused[probe_size_max];
  if (size <= probe_size_max) {
    memset(refused, 0, sizeof refused);
    return false;
  }
  if (memcmp(refused, data, sizeof refused) == 0) NOTE("retried");
  memcpy(refused, data, sizeof refused);
  NOTE("refused");
  return true;
}

static ssize_t send_message(struct fid_ep* endpoint, const void* data, size_t size, void* region,
                            fi_addr_t peer, void* context) {
  if (has("send-errors") && refuses(data, size)) return -FI_EIO;
  if (size > message_limit) {
    NOTE("too_long");
    return -FI_EMSGSIZE;
  }
  if (size > short_limit) NOTE("long");
  return real_message_calls.send(endpoint, data, size, region, peer, context);
}

static void map_shared_segment(void) {
  char name[] = "/dev/shm/psm3_shm.XXXXXX";
  const int file = mkstemp(name);
  unlink(name);
  if (ftruncate(file, 4096) == 0) mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
  close(file);
}

static void rename_provider(struct fi_fabric_attr* fabric, const char* name) {
  free(fabric->prov_name);
  fabric->prov_name = strdup(name);
}

static struct fi_info* as_tcp(const struct fi_info* info) {
  struct fi_info* const copy = REAL(fi_dupinfo)(info);
  rename_provider(copy->fabric_attr, "tcp;ofi_rxm");
  return copy;
}

static int open_endpoint(struct fid_domain* domain, struct fi_info* info, struct fid_ep** made,
                         void* context) {
  struct fi_info* const request = as_tcp(info);
  const int error = real_domain_calls.endpoint(domain, request, made, context);
  REAL(fi_freeinfo)(request);
  if (strcmp(info->fabric_attr->prov_name, "psm3") == 0 && has("psm3-first")) NOTE("psm3_chosen");
  if (error != 0) return error;
  message_limit = info->ep_attr->max_msg_size;
  message_calls = real_message_calls = *(*made)->msg;
  message_calls.send = send_message;
  (*made)->msg = &message_calls;
  const char* const devices = getenv("PSM3_DEVICES");
  if (has("psm3") && (devices == NULL || strstr(devices, "shm") != NULL)) map_shared_segment();
  return 0;
}

static int open_domain(struct fid_fabric* fabric, struct fi_info* info, struct fid_domain** made,
                       void* context) {
  struct fi_info* const request = as_tcp(info);
  const int error = real_fabric_calls.domain(fabric, request, made, context);
  REAL(fi_freeinfo)(request);
  if (error != 0) return error;
  domain_calls = real_domain_calls = *(*made)->ops;
  domain_calls.endpoint = open_endpoint;
  (*made)->ops = &domain_calls;
  return 0;
}

int fi_fabric(struct fi_fabric_attr* wanted, struct fid_fabric** made, void* context) {
  struct fi_fabric_attr request = *wanted;
  request.prov_name = "tcp;ofi_rxm";
  const int error = REAL(fi_fabric)(&request, made, context);
  if (error != 0) return error;
  fabric_calls = real_fabric_calls = *(*made)->ops;
  fabric_calls.domain = open_domain;
  (*made)->ops = &fabric_calls;
  return 0;
}

int fi_getinfo(uint32_t version, const char* node, const char* service, uint64_t flags,
               const struct fi_info* hints, struct fi_info** offers) {
  if (is_unplugged) return -FI_ENODATA;
  struct fi_info* const request = as_tcp(hints);
  const int error = REAL(fi_getinfo)(version, node, service, flags, request, offers);
  REAL(fi_freeinfo)(request);
  if (error != 0) return error;
  for (struct fi_info* offer = *offers; has("psm3") && offer != NULL; offer = offer->next)
    rename_provider(offer->fabric_attr, "psm3");
  const char* const wanted = hints->fabric_attr->prov_name;
  if (has("psm3-first") && (wanted == NULL || strcmp(wanted, "psm3") == 0)) {
    struct fi_info* const first = REAL(fi_dupinfo)(*offers);
    rename_provider(first->fabric_attr, "psm3");
    first->next = *offers;
    *offers = first;
  }
  if (has("short-messages") && hints->ep_attr->max_msg_size <= short_limit)
    (*offers)->ep_attr->max_msg_size = short_limit;
  return 0;
}

struct fi_info* fi_dupinfo(const struct fi_info* info) { return REAL(fi_dupinfo)(info); }
void fi_freeinfo(struct fi_info* info) { REAL(fi_freeinfo)(info); }
const char* fi_strerror(int error) { return REAL(fi_strerror)(error); }
