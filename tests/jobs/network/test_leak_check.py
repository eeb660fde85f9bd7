"""The harness tells libfabric's own leaks from ours, in a real sanitized program on its TCP provider."""

import subprocess

import pytest
from harness import leaks
from harness.job import SANITIZER_REPORT

# Opens an endpoint, and closes all but the object that is named. `silent` connects to it and says nothing.
PROGRAM = r"""
#include <netinet/in.h>
#include <rdma/fi_cm.h>
#include <rdma/fi_endpoint.h>
#include <stdlib.h>
#include <string.h>
#include <dirent.h>
#include <unistd.h>
static int count_descriptors(void) {
  int count = 0;
  DIR* folder = opendir("/proc/self/fd");
  while (readdir(folder)) ++count;
  closedir(folder);
  return count;
}
#define UNLESS(name, call) if (!strstr(wanted, name)) call
__attribute__((noinline)) static int work(const char* wanted) {
  struct fi_info *hints = fi_allocinfo(), *offers;
  struct fid_fabric* fabric; struct fid_domain* domain; struct fid_av* table; struct fid_cq* queue; struct fid_ep* endpoint;
  struct fi_av_attr table_traits = {0}; struct fi_cq_attr queue_traits = {0};
  struct sockaddr_in address; size_t size = sizeof address;
  hints->ep_attr->type = FI_EP_RDM, hints->caps = FI_MSG, hints->addr_format = FI_SOCKADDR_IN;
  hints->domain_attr->data_progress = FI_PROGRESS_AUTO;
  if (fi_getinfo(FI_VERSION(1, 9), "127.0.0.1", 0, FI_SOURCE, hints, &offers) || fi_fabric(offers->fabric_attr, &fabric, 0) ||
      fi_domain(fabric, offers, &domain, 0) || fi_av_open(domain, &table_traits, &table, 0) ||
      fi_cq_open(domain, &queue_traits, &queue, 0) || fi_endpoint(domain, offers, &endpoint, 0) ||
      fi_ep_bind(endpoint, &table->fid, 0) || fi_ep_bind(endpoint, &queue->fid, FI_TRANSMIT | FI_RECV) ||
      fi_enable(endpoint) || fi_getname(&endpoint->fid, &address, &size)) return 1;
  for (int peers = strstr(wanted, "silent") ? 8 : 0; peers > 0; --peers) {
    const int before = count_descriptors();
    if (connect(socket(AF_INET, SOCK_STREAM, 0), (struct sockaddr*)&address, size)) return 1;
    while (count_descriptors() < before + 2) usleep(1000);
  }
  fi_close(&endpoint->fid);
  fi_close(&queue->fid);
  fi_close(&table->fid);
  if (strstr(wanted, "queue")) fi_cq_open(domain, &queue_traits, &queue, 0);
  if (strstr(wanted, "table")) fi_av_open(domain, &table_traits, &table, 0);
  if (strstr(wanted, "endpoint")) fi_endpoint(domain, offers, &endpoint, 0);
  if (strstr(wanted, "bytes")) hints->nic = malloc(376), hints->nic = 0;
  fi_close(&domain->fid);
  fi_close(&fabric->fid);
  UNLESS("hints", fi_freeinfo(hints));
  UNLESS("offers", fi_freeinfo(offers));
  return 0;
}
int main(int count, char** words) { return count != 2 || work(words[1]); }
"""


@pytest.fixture(scope="module")
def errors_of(tmp_path_factory):
    program = tmp_path_factory.mktemp("leaks") / "leaks"
    subprocess.run(["cc", "-fsanitize=address", "-xc", "-", "-o", program, "-lfabric"], input=PROGRAM, text=True, check=True)
    # A stale pointer on a stack would hide a leak.
    variables = {"FI_PROVIDER": "tcp", "LSAN_OPTIONS": f"{leaks.SETTINGS}:use_stacks=0:use_registers=0"}
    return lambda leaked: subprocess.run([program, leaked], env=variables, stderr=subprocess.PIPE, text=True, check=True).stderr


def test_a_connection_that_was_being_accepted_may_leak(errors_of):
    errors = errors_of("silent")
    assert SANITIZER_REPORT.search(errors) and not SANITIZER_REPORT.search(leaks.without_libfabrics_own(errors))


@pytest.mark.parametrize("ours", ["endpoint", "queue", "table", "hints", "offers", "bytes"])
@pytest.mark.parametrize("beside", ["", "silent"], ids=["alone", "beside theirs"])
def test_no_object_of_ours_may_leak(errors_of, ours, beside):
    assert SANITIZER_REPORT.search(leaks.without_libfabrics_own(errors_of(f"{ours} {beside}")))
