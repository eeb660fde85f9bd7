"""Where real libfabric providers differ from `tcp`. quirky_provider.c plays them."""

import os
import signal
import subprocess
from pathlib import Path

import pytest
from harness import SANITIZED, processes, program
from protecting import ORDINARY, PROTECT, await_checkpoint, await_fresh_checkpoint, finish, kill_rank

pytestmark = pytest.mark.skipif(SANITIZED, reason="sanitizers forbid RTLD_DEEPBIND, which the stand-in needs")

SYMBOL_VERSIONS = """
FABRIC_1.0 { fi_strerror; };
FABRIC_1.1 { fi_fabric; };
FABRIC_1.3 { fi_getinfo; fi_dupinfo; fi_freeinfo; };
"""


@pytest.fixture
def start(job, tmp_path):
    """Starts two ranks on two nodes, over a provider with `quirk`."""
    (tmp_path / "versions").write_text(SYMBOL_VERSIONS)
    subprocess.run(["cc", "-shared", "-fPIC", f"-Wl,--version-script={tmp_path}/versions", "-o", tmp_path / "libfabric.so.1",
                    Path(__file__).with_name("quirky_provider.c"), "-ldl"], check=True)
    real = subprocess.check_output(["cc", "-print-file-name=libfabric.so.1"], text=True).strip()

    def start_with(quirk, *command, flags=()):
        environment = {"QUIRK": quirk, "REAL_LIBFABRIC": real, "LD_LIBRARY_PATH": str(tmp_path), "FI_PROVIDER": "tcp"}
        job.start(*command, ranks=2, nodes=2, flags=["--transport", "libfabric", *flags], env=environment)

    return start_with


def test_an_offer_whose_messages_are_too_short_is_passed_over(job, start):
    start("short-messages", program("broken_links"), "traffic")
    job.wait_for_output("^quirk ", count=2)
    finish(job, 2)
    assert job.records("quirk") == [{"long": 1}] * 2


def test_a_send_that_fails_goes_by_tcp_and_mpiexec_says_so(job, start):
    start("send-errors", program("broken_links"), "traffic")
    job.wait_for_output("^quirk refused")
    job.wait_for_output("^quirk retried|fallen back to TCP")
    finish(job, 2)
    assert {"retried": 1} not in job.records("quirk")
    assert 1 <= job.stderr.count("has fallen back to TCP: a peer") <= 2, "each node says so at most once"


def test_mpiexec_says_so_when_the_provider_only_emulates_a_fabric(run, monkeypatch):
    monkeypatch.delenv("TOCSIN_EMULATED_FABRIC")
    job = run(program("transfers"), "sizes", ranks=4, nodes=2, flags=["--transport", "libfabric"], env={"FI_PROVIDER": "tcp"})
    assert job.status == 0 and job.stderr.count("fallen back to TCP: libfabric's best provider is `tcp") == 2


@pytest.mark.skipif(not os.path.exists("/proc/self/syscall"), reason="this kernel does not show system calls")
def test_a_rank_does_not_count_on_psm3_to_wake_it(job, start):
    def requested_sleep_ms():
        # The call's number and arguments. epoll_wait's are a descriptor, a buffer, its size and a timeout.
        call = processes.read(rank, "syscall").split()
        if len(call) == 9 and int(call[1], 16) == poller:
            return int(call[4], 16)

    start("psm3", program("broken_links"), "traffic")
    job.wait_for_output("^quirk long", count=2)
    rank = job.rank_pid(0)
    # The rank's own poller is made before any of the provider's.
    poller = min(int(link.name) for link, target in processes.open_files(rank).items() if "eventpoll" in target)
    job.kill_rank(1, signal.SIGSTOP)
    assert [job.wait_until(requested_sleep_ms, "rank 0 to sleep") for _ in range(3)] == [1] * 3
    job.kill_rank(1, signal.SIGCONT)
    finish(job, 2)


def test_another_provider_is_preferred_to_psm3(job, start):
    start("psm3-first", program("broken_links"), "traffic")
    job.wait_for_output("^quirk long", count=2)
    finish(job, 2)
    assert {"psm3_chosen": 1} not in job.records("quirk")


def test_psm3_leaves_nothing_mapped_that_protect_would_refuse(job, start):
    start("psm3", ORDINARY, "messages", flags=PROTECT)
    await_checkpoint(job)
    assert kill_rank(job, 1)["version"] > 0
    finish(job, 2)


def test_protect_loads_libfabric_afresh_and_does_without_a_fabric_that_has_gone(job, start):
    start("vanishes", ORDINARY, "messages", flags=PROTECT)
    await_checkpoint(job)
    (job.folder / "unplugged").touch()
    await_fresh_checkpoint(job)
    assert "no provider" not in job.stderr, "only a restored rank loads the library again"
    kill_rank(job, 1)
    job.wait_for_output("fallen back to TCP: libfabric has no provider", count=2)
    await_checkpoint(job)
    finish(job, 2)
    assert len(job.events("death")) == 1


@pytest.mark.parametrize("library", ["libfabric.so.1", "libibverbs.so.1"])
def test_protect_goes_on_by_tcp_if_the_program_keeps_a_library_loaded(job, library):
    job.start("env", f"LD_PRELOAD={library}", ORDINARY, "messages", ranks=2, nodes=2,
              flags=[*PROTECT, "--transport", "libfabric"], env={"FI_PROVIDER": "tcp"})
    await_checkpoint(job)
    kill_rank(job, 1)
    job.wait_for_output("fallen back to TCP: a restored rank must load libfabric afresh", count=2)
    await_checkpoint(job)
    finish(job, 2)
