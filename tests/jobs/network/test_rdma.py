"""Injects and RDMA reads, under the rules of each real provider."""

import pytest
from checked_fabric import PROVIDERS, WITH_RDMA, await_fabric, counts, environment, has_userfaultfd, needs_root
from harness import program

pytestmark = needs_root

LENGTH = 1280 << 10  # Of a message of tests/programs/rdma.cpp.
ROUNDS = 12


def start(job, provider, *scenario, ranks=2, flags=(), env=None, **settings):
    job.start(program("rdma"), *scenario, ranks=ranks, nodes=ranks, flags=flags, env=environment(provider, **settings) | (env or {}))
    proceed(job, "go", ranks)


def proceed(job, step, ranks=2):
    job.wait_for_output(f"^awaiting {step}", count=ranks)
    await_fabric(job, ranks)
    (job.folder / step).touch()


def finish(job, ranks=2):
    assert job.wait() == 0 and len(job.records("passed")) == ranks and "violation" not in job.stderr


@pytest.mark.parametrize("release", [1, 2])
@pytest.mark.parametrize("provider", WITH_RDMA)
def test_a_long_message_is_not_copied_and_its_receive_buffer_is_registered_once(job, provider, release):
    start(job, provider, "reused_buffers", ROUNDS, release=release)
    finish(job)
    assert counts(job, "read_bytes") == [ROUNDS * LENGTH] * 2
    assert max(counts(job, "copied_bytes")) < LENGTH and min(counts(job, "injects")) > 0
    assert counts(job, "registrations") == [1 if has_userfaultfd() else ROUNDS] * 2


@pytest.mark.parametrize("provider", WITH_RDMA)
def test_a_buffer_cannot_be_read_once_it_has_been_sent(job, provider):
    start(job, provider, "idle_after_sending")
    job.wait_for_output("^awaiting check", count=2)
    job.wait_until(lambda: counts(job, "read_bytes") == [LENGTH] * 2 and counts(job, "readable") == [0, 0], "no readable region")
    proceed(job, "check")
    finish(job)


@pytest.mark.parametrize("provider", ["verbs", "cxi"])
def test_a_registration_does_not_outlive_its_pages(job, provider):
    start(job, provider, "replaced_pages", ROUNDS, flags=["--checksums", "off"])
    finish(job)
    assert counts(job, "read_bytes") == [ROUNDS * LENGTH] * 2


def test_a_key_that_is_used_again_gives_no_other_buffers_data(job):
    start(job, "cxi", "key_reused", flags=["--checksums", "off"])
    finish(job)
    assert counts(job, "refused_reads")[1] == 0 and counts(job, "read_bytes")[1] >= LENGTH


def test_a_long_message_arrives_while_its_sender_computes(job):
    start(job, "verbs", "sender_computes")
    finish(job)


def test_a_message_that_the_provider_still_holds_arrives_though_its_sender_finalizes(job):
    start(job, "verbs", "finalize_after_send", delay=1)
    finish(job)


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("checksums", ["on", "off"])
def test_puts_and_gets_go_by_rdma(job, checksums):
    start(job, "verbs", "one_sided", ROUNDS, flags=["--checksums", checksums])
    finish(job)
    assert counts(job, "read_bytes") == [2 * ROUNDS * LENGTH] * 2
    assert max(counts(job, "registrations")) < 2 * ROUNDS or not has_userfaultfd()


@pytest.mark.parametrize("provider, settings, reason", [
    ("psm3", {}, "`psm3` cannot take a buffer back"), ("verbs", {"pinned": 2 << 20}, "ulimit -l"),
    ("verbs", {"env": {"FI_MR_CACHE_MONITOR": "memhooks"}}, "may keep a buffer readable"),
    ("cxi", {"env": {"FI_CXI_PROV_KEY_CACHE": "1"}}, "may keep a buffer readable"),
    ("cxi", {"env": {"CXI_FORK_SAFE": "1"}}, "would withhold their pages")])
def test_mpiexec_says_so_when_long_messages_are_copied(job, provider, settings, reason):
    start(job, provider, "reused_buffers", ROUNDS, **settings)
    finish(job)
    assert counts(job, "read_bytes") == [0, 0]
    assert job.stderr.count("copies long messages") == job.stderr.count(reason) == 2


@pytest.mark.parametrize("revoker", [0, 1])
@pytest.mark.parametrize("provider", WITH_RDMA)
def test_a_read_that_was_held_up_leaves_a_failed_receives_buffer_alone(job, provider, revoker):
    (job.folder / "hold").touch()
    start(job, provider, "revoked_midway", revoker, 8)
    job.wait_for_output("^receiving")
    (job.folder / "revoke").touch()
    (job.folder / "resume").touch()
    job.wait_for_output("^marked", count=2)
    (job.folder / "hold").unlink()
    job.wait_until(lambda: counts(job, "endpoints")[1] == 2, "a new endpoint")
    proceed(job, "check")
    finish(job)
    assert counts(job, "read_bytes") == [LENGTH] * 2, "only the last message was read"


@pytest.mark.parametrize("shares_buffer", [0, 1])
@pytest.mark.parametrize("provider, senders_endpoints", [("verbs", 1), ("cxi", 1), ("efa", 2)])
def test_a_failed_sends_buffer_is_not_read(job, provider, senders_endpoints, shares_buffer):
    (job.folder / "hold").touch()
    start(job, provider, "revoked_beside_another", shares_buffer, flags=["--checksums", "off"])
    finish(job)
    assert counts(job, "refused_reads")[1] > 0
    assert counts(job, "endpoints")[0] <= senders_endpoints


@pytest.mark.parametrize("provider", PROVIDERS)
def test_a_dead_peer_leaves_the_address_table(job, provider):
    start(job, provider, "peer_dies", ranks=3)
    job.wait_for_output("^awaiting check", count=2)
    job.wait_until(lambda: counts(job, "addresses")[:2] == [1, 1], "one address at each survivor")
    before = counts(job, "read_bytes")[:2]
    proceed(job, "check")
    finish(job)
    assert provider == "psm3" or all(now >= then + LENGTH for then, now in zip(before, counts(job, "read_bytes")))


@pytest.mark.parametrize("fault", ["lose", "delay", "fail", "corrupt"])
@pytest.mark.parametrize("provider", PROVIDERS)
def test_a_faulty_fabric_costs_only_time(job, provider, fault, full):
    one_in = {"lose": 1000 if provider == "psm3" else 200, "delay": 5, "fail": 40, "corrupt": 40}[fault]
    job.start(program("broken_links"), "traffic", ranks=3, nodes=3, env=environment(provider, **{fault: one_in}))
    job.wait_for_output(f"^round number={100 if full else 12}$")
    (job.folder / "stop").touch()
    finish(job, 3)


@pytest.mark.parametrize("provider, busy", [*((provider, 0) for provider in WITH_RDMA), ("verbs", 1)])
def test_a_message_whose_reads_never_start_or_never_complete_is_copied(job, provider, busy):
    (job.folder / "hold").touch()
    start(job, provider, "reused_buffers", 2, busy=busy)
    finish(job)
    assert counts(job, "read_bytes") == [0, 0]


def test_ranks_share_their_hosts_cards_and_meet_in_the_jobs_slingshot_network(job):
    """Only the authorization key names the second network. The provider would take the first, which is one step's own."""
    granted = {"SLINGSHOT_DEVICES": "cxi0,cxi1", "SLINGSHOT_SVC_IDS": "5,6", "SLINGSHOT_VNIS": "4001,4002"}
    job.start(program("rdma"), "reused_buffers", 1, ranks=4, nodes=2, env=environment("cxi") | granted)
    (job.folder / "go").touch()
    finish(job, 4)
    assert counts(job, "device") == [0, 1, 0, 1] and counts(job, "network") == [4002] * 4
