"""What is special to --transport libfabric. TOCSIN_TRANSPORT=libfabric runs any other test on it."""

import contextlib
import random
import re
import signal
import struct
import subprocess

import pytest
from harness import SANITIZED, Load, program

PORTS = range(24000, 28000)


@pytest.fixture(autouse=True)
def libfabric(monkeypatch):
    monkeypatch.setenv("TOCSIN_TRANSPORT", "libfabric")
    monkeypatch.setenv("FI_PROVIDER", "tcp")


def start_traffic(job, network):
    job.start_nodes(program("broken_links"), "traffic", ranks=3, nodes=3, network=network)
    job.wait_for_output("^round number=2$")


def wait_for_rounds(job, count):
    last = max(record["number"] for record in job.records("round"))
    job.wait_for_output(f"^round number={last + count}$")


def finish_traffic(job):
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert len(job.records("passed")) == 3 and not job.events("eviction")


def bytes_by_fabric(network):
    ours = " or ".join(f"( {end} >= {PORTS[0]} and {end} <= {PORTS[-1]} )" for end in ("sport", "dport"))
    return sum(map(int, re.findall(r"bytes_received:(\d+)", network.sockets(0, ours))))


def listening_ports(network, node):
    listing = network.sockets(node, "state", "listening")
    return {int(port) for port in re.findall(rf"{network.addresses[node]}:(\d+)", listing)} - {7470}


def test_data_goes_by_the_fabric_through_the_documented_ports(job, new_network):
    network = new_network(3)
    start_traffic(job, network)
    job.wait_until(lambda: bytes_by_fabric(network) > 64 << 20, "data on the fabric")
    [port] = listening_ports(network, 0)
    assert port in PORTS and network.sockets(0, "state", "listening").count(":*") == 2
    finish_traffic(job)


def test_a_provider_that_only_emulates_a_fabric_gives_way_to_our_own_tcp(job, new_network, monkeypatch):
    monkeypatch.delenv("TOCSIN_EMULATED_FABRIC")
    network = new_network(3)
    start_traffic(job, network)
    assert listening_ports(network, 0) == set() and bytes_by_fabric(network) == 0
    # At this offset the provider has flags, and would crash.
    network.corrupt("numgen random mod 500 == 0", offset=2)
    job.wait_until(lambda: len(job.events("corruption")) >= 3, "corrupt records")
    network.heal()
    finish_traffic(job)


def test_a_blocked_fabric_is_reported_and_taken_up_when_it_works(job, new_network):
    network = new_network(3)
    for node in network.nodes:
        network.block(node, "tcp", f"{PORTS[0]}-{PORTS[-1]}")
    start_traffic(job, network)
    job.wait_until(lambda: job.events("route"), "a report")
    assert bytes_by_fabric(network) == 0
    network.heal()
    job.wait_until(lambda: "libfabric" in {e["transport"] for e in job.events("route")}, "a return")
    job.wait_until(lambda: bytes_by_fabric(network) > 16 << 20, "data on the fabric")
    finish_traffic(job)


def test_a_fabric_that_falls_silent_midway_loses_nothing(job, new_network):
    network = new_network(3)
    start_traffic(job, network)
    job.wait_until(lambda: bytes_by_fabric(network) > 16 << 20, "data on the fabric")
    for node in network.nodes:
        network.block(node, "tcp", f"{PORTS[0]}-{PORTS[-1]}")
    wait_for_rounds(job, 5)
    assert network.packets_harmed() > 0
    finish_traffic(job)


def test_noise_at_the_providers_port_harms_nothing(job, new_network):
    load = Load(job, new_network(4))
    rng = random.Random(1)
    for port in listening_ports(load.network, 0):
        for _ in range(100):
            # Half of them begin as the provider's own request for a connection does.
            length = rng.choice([0, 16, 200, 65535])
            header = struct.pack("!BBH20x", 3, 0, length) if rng.random() < 0.5 else b""
            with load.network.socket(1) as outsider, contextlib.suppress(ConnectionError):
                outsider.connect((load.network.addresses[0], port))
                outsider.sendall(header + rng.randbytes(rng.choice([1, 40, 5000])))
    load.finish()


def test_a_connection_that_is_never_completed_leaves_a_clean_exit(job, new_network):
    load = Load(job, new_network(2))
    with contextlib.ExitStack() as silent:
        for port in listening_ports(load.network, 0):
            silent.enter_context(load.network.socket(1)).connect((load.network.addresses[0], port))
        queued = r"^[1-9]"  # A listener's first column counts what it has yet to accept.
        job.wait_until(lambda: not re.search(queued, load.network.sockets(0, "state", "listening"), re.M),
                       "the provider to accept")
        load.finish()


def test_a_crash_is_still_told_by_its_signal(job):
    Load(job, nodes=2)
    job.kill_rank(1, signal.SIGILL)  # PSM would catch it, and unlike SIGSEGV, ASan does not.
    [death] = job.wait_until(lambda: job.events("death"), "the death")
    assert "SIGILL" in death["cause"]


def test_a_missing_provider_is_named_once(run):
    ended = run(program("transfers"), "sizes", ranks=8, nodes=2, env={"FI_PROVIDER": "pigeon"})
    assert ended.status != 0
    assert ended.stderr.count("FI_PROVIDER=pigeon") == 1 and "--transport tcp" in ended.stderr


def test_only_a_job_that_asks_for_libfabric_needs_it(run, tmp_path):
    (tmp_path / "libfabric.so.1").touch()
    shape = {"ranks": 3, "nodes": 3, "env": {"LD_LIBRARY_PATH": str(tmp_path)}}
    ended = run(program("transfers"), "sizes", **shape)
    assert ended.status != 0 and ended.stderr.count("libfabric cannot be loaded") == 1
    assert run(program("transfers"), "sizes", flags=["--transport", "tcp"], **shape).status == 0


TAKES_THE_PORT_FIRST = r"""
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

/* Does what another rank may do between this one's bind and its listen. */
int listen(int own, int backlog) {
  static int taken, yes = 1;
  struct sockaddr_in address;
  socklen_t size = sizeof address;
  getsockname(own, (struct sockaddr*)&address, &size);
  if (getenv("TOCSIN_RANK") && address.sin_family == AF_INET && taken < 2) {
    int rival = socket(AF_INET, SOCK_STREAM, 0);
    setsockopt(rival, SOL_SOCKET, SO_REUSEADDR, &yes, sizeof yes);
    if (bind(rival, (struct sockaddr*)&address, size) == 0 && syscall(SYS_listen, rival, 1) == 0)
      printf("taken number=%d\n", ++taken);
  }
  return syscall(SYS_listen, own, backlog);
}
"""


def test_a_rank_whose_port_is_taken_before_it_listens_finds_another(run, tmp_path):
    rival = tmp_path / "rival.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", rival, "-xc", "-"], input=TAKES_THE_PORT_FIRST,
                   text=True, check=True)
    job = run("env", f"LD_PRELOAD={rival}", "ASAN_OPTIONS=verify_asan_link_order=0:detect_leaks=0",
              program("rank_failure"), "wait", 0, "after_init", "never", ranks=4, nodes=4)
    assert (job.status, job.stderr, len(job.records("running"))) == (0, "", 4)
    assert len(job.records("taken")) == 8


# Stands for libinfinipath, which Debian's libfabric links. The signal comes while it loads.
TAKES_OVER_SIGNALS = r"""
#include <signal.h>
#include <stdlib.h>
#include <unistd.h>
static void quit(int number) { _exit(1); }
__attribute__((constructor)) static void load(void) {
  if (!getenv("TOCSIN_RANK") || getenv("IPATH_NO_BACKTRACE")) return;
  signal(SIGBUS, quit);
  kill(getpid(), SIGBUS);
}
"""


@pytest.mark.skipif(SANITIZED, reason="a sanitizer has its own handler")
@pytest.mark.parametrize("wrapper", [[], ["env", "-u", "IPATH_NO_BACKTRACE"]], ids=["asked not to", "not asked"])
def test_a_library_of_libfabrics_cannot_turn_a_crash_into_an_exit(run, tmp_path, wrapper):
    subprocess.run(["cc", "-shared", "-fPIC", "-o", tmp_path / "libfabric.so.1", "-xc", "-"],
                   input=TAKES_OVER_SIGNALS, text=True, check=True)
    job = run(*wrapper, program("transfers"), "sizes", ranks=2, nodes=2, env={"LD_LIBRARY_PATH": str(tmp_path)})
    assert ("was killed by SIGBUS" if wrapper else "libfabric cannot be loaded") in job.stderr
