"""Promise 13, from the network. SECURITY.md has the threat model.

Each attack is on a running load, whose `finish` checks that it saw no error, revoke or eviction.
"""

import contextlib
import itertools
import random
import resource
import select
import shutil
import signal
import socket
import struct
from pathlib import Path

import pytest
from harness import HANG_LIMIT, Load, processes, program
from harness.eavesdropper import CONNECT_REQUEST_SIZE, PORT, Eavesdropper

VICTIM, ATTACKER = 2, 0


@pytest.fixture
def network(new_network):
    return new_network(3)


def connect(network):
    connection = network.socket(ATTACKER)
    connection.settimeout(HANG_LIMIT)
    connection.connect((network.addresses[VICTIM], PORT))
    return connection


def answer_to(network, request):
    with connect(network) as connection, contextlib.suppress(ConnectionError):
        connection.sendall(request)
        return connection.recv(CONNECT_REQUEST_SIZE)
    return b""


def send_datagrams(network, datagrams):
    with network.socket(ATTACKER, socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for datagram in datagrams:
            sender.sendto(datagram, (network.addresses[VICTIM], PORT))


def victims_count(job, name):
    return next(event[name] for event in job.events("counters") if event["node"] == VICTIM)


def with_a_bit_flipped(noise, original):
    altered = bytearray(original)
    altered[noise.randrange(len(altered))] ^= 1 << noise.randrange(8)
    return bytes(altered)


@pytest.mark.parametrize("size, mode, remedy", [(None, 0, "--key-file"), (31, 0o600, "32 or more"),
                                                (32, 0o640, "chmod 600"), (32, 0o602, "chmod 600")])
def test_no_node_starts_without_a_private_key(job, size, mode, remedy):
    key = job.folder / "key"
    if size:
        key.write_bytes(bytes(size))
        key.chmod(mode)
    job.start("true", ranks=2, flags=["--hosts", "127.0.0.1,127.0.0.2", "--node-index", 1,
                                      *(["--key-file", key] if size else [])])
    assert job.wait() != 0
    assert remedy in job.stderr


def test_a_wrong_key_cannot_take_the_place_of_a_lost_node(job, new_job, network):
    load = Load(job, network)
    job.launchers[VICTIM].send_signal(signal.SIGTERM)
    job.wait_for_exit(job.launchers[VICTIM])

    impostor = new_job().plan("echo", "joined", ranks=6, nodes=3, network=network)
    impostor.start_node(VICTIM, flags=["--start-timeout", "3s"])
    assert impostor.wait() == 1
    assert impostor.stdout == ""
    load.finish(lost=[VICTIM])
    assert sum(event["datagrams_rejected"] for event in job.events("counters")) > 0


def test_garbage_and_altered_traffic_change_nothing_and_get_no_answer(job, network):
    with Eavesdropper(network, VICTIM) as heard:
        load = Load(job, network)
        load.wait_for_progress()
    noise = random.Random(1)
    forgeries = [with_a_bit_flipped(noise, noise.choice(heard.datagrams)) for _ in range(2000)]
    garbage = [noise.randbytes(size) for size in [*range(1500), 2048, 2049, 9000, 65000]]

    with network.socket(ATTACKER, socket.AF_INET, socket.SOCK_DGRAM) as sender:
        for datagram in forgeries + garbage:
            sender.sendto(datagram, (network.addresses[VICTIM], PORT))
        for _ in range(200):
            assert answer_to(network, with_a_bit_flipped(noise, noise.choice(heard.connect_requests))) == b""
            assert answer_to(network, noise.randbytes(noise.randrange(CONNECT_REQUEST_SIZE, 3000))) == b""
        load.finish()
        with pytest.raises(BlockingIOError):
            sender.recv(1, socket.MSG_DONTWAIT)
    assert victims_count(job, "datagrams_rejected") >= len(forgeries)


def test_a_replay_from_this_job_changes_nothing(job, network):
    with Eavesdropper(network, VICTIM) as heard:
        load = Load(job, network)
        load.wait_for_progress()
    load.wait_for_progress()  # By now the victim has received every original.

    send_datagrams(network, heard.datagrams * 3)
    assert heard.connect_requests and not any(answer_to(network, request) for request in heard.connect_requests)
    load.finish()
    assert victims_count(job, "datagrams_repeated") > 0


def test_a_replay_cannot_keep_a_dead_node_alive(job, network):
    with Eavesdropper(network, VICTIM) as heard:
        load = Load(job, network)
        load.wait_for_progress()
    load.power_off(1)
    job.wait_until(lambda: send_datagrams(network, heard.datagrams) or load.evicted(), "an eviction")
    load.finish(lost=[1])


def test_a_replay_from_an_earlier_job_with_the_same_key_changes_nothing(new_job, network):
    # The recording covers a whole job: bootstrap hellos, a death, a revoke, a shrink and the victim's fence.
    earlier, later = new_job(), new_job()
    with Eavesdropper(network, VICTIM) as heard:
        load = Load(earlier, network)
        earlier.kill_rank(0)
        earlier.wait_for_output(r"^running .*size=5", count=5)
        earlier.launchers[VICTIM].send_signal(signal.SIGTERM)
        earlier.wait_for_output(r"^running .*size=3", count=3)
        (earlier.folder / "stop").touch()
        earlier.wait()
    assert earlier.events("revoke") and load.evicted() == [VICTIM]

    # It is replayed to the victim while that is still waiting for the other nodes, and again once running.
    later.plan(program("load"), ranks=6, nodes=3, network=network)
    shutil.copy(earlier.folder / "key", later.folder / "key")
    later.start_node(VICTIM)
    later.wait_until(lambda: send_datagrams(network, heard.datagrams) or "waiting" in later.stderr,
                     "the victim to miss the others")
    for node in load.others(VICTIM):
        later.start_node(node)
    later.wait_for_output("^running", count=6)
    send_datagrams(network, heard.datagrams)
    assert heard.connect_requests and not any(answer_to(network, request) for request in heard.connect_requests)

    later.wait_for_output("^progress", count=len(later.records("progress")) + 2)
    (later.folder / "stop").touch()
    later.wait()
    assert [launcher.returncode for launcher in later.launchers] == [0] * 3
    assert len(later.records("done")) == 6 and not later.records("wrong") + later.records("error")
    assert not later.events("revoke") + later.events("eviction") + later.events("death_notice")
    assert victims_count(later, "datagrams_rejected") > 0


def test_the_answer_to_a_replayed_hello_holds_no_key_argument_or_variable(new_job, network):
    earlier, later = new_job(), new_job()
    with Eavesdropper(network, VICTIM) as heard:
        Load(earlier, network).finish()
    hellos = [datagram for datagram in heard.datagrams if datagram[0] == 0]

    later.plan("env", "ARGUMENT=hidden-word", program("load"), ranks=3, nodes=3, network=network, flags=["-x", "VARIABLE=hidden-word"])
    shutil.copy(earlier.folder / "key", later.folder / "key")
    with network.socket(ATTACKER, socket.AF_INET, socket.SOCK_DGRAM) as outsider:
        def answers():
            for hello in hellos:
                outsider.sendto(hello, (network.addresses[VICTIM], PORT))
            return list(iter(lambda: select.select([outsider], [], [], 0)[0] and outsider.recv(2048), []))

        later.start_node(VICTIM)
        told = later.wait_until(answers, "an answer from the forming node")
        for node in 0, 1:
            later.start_node(node)
        later.wait_for_output("^running", count=3)
        answers()  # These may be from before the start.
        told += later.wait_until(answers, "an answer from the running node")
    (later.folder / "stop").touch()
    later.wait()
    assert [launcher.returncode for launcher in later.launchers] == [0] * 3
    secrets = [b"hidden-word", (later.folder / "key").read_bytes()[:8], bytes(later.folder)]
    assert not any(secret in answer for answer in told for secret in secrets)


def with_checksum(packet, offset):
    total = sum(struct.unpack(f"!{len(packet) // 2}H", packet)) % 0xffff
    return packet[:offset] + struct.pack("!H", 0xffff - total) + packet[offset + 2:]


def port_unreachable(sender, receiver):
    """The ICMP error that a datagram between two agents would get if the receiver were dead."""
    header = struct.pack("!BxH4xBB2x4s4s", 0x45, 28, 64, socket.IPPROTO_UDP, *map(socket.inet_aton, (sender, receiver)))
    return with_checksum(struct.pack("!BB6x", 3, 3) + with_checksum(header, 10) + struct.pack("!HHH2x", PORT, PORT, 8), 2)


def kernels_count(job, protocol, name):
    lines = Path(f"/proc/{job.agent_pid(VICTIM)}/net/snmp").read_text().splitlines()
    names, counts = (line.split() for line in lines if line.startswith(f"{protocol}:"))
    return int(counts[names.index(name)])


def test_forged_icmp_errors_cause_probes_and_evict_nobody(job, network):
    load = Load(job, network)
    load.wait_for_progress()
    before = kernels_count(job, "Tcp", "ActiveOpens")
    with network.socket(ATTACKER, socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_ICMP) as outsider:
        def forge():
            for sender, receiver in itertools.permutations(network.addresses, 2):
                outsider.sendto(port_unreachable(sender, receiver), (sender, 0))

        # A probe is a TCP connection. These take longer than the eviction of a dead node does.
        job.wait_until(lambda: forge() or kernels_count(job, "Tcp", "ActiveOpens") >= before + 100, "probes")
    load.finish()


def test_a_job_recovers_through_thousands_of_idle_connections(job, network):
    _, most = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
    load = Load(job, network)
    load.wait_for_progress()
    before = processes.descriptor_count(job.agent_pid(VICTIM))

    with contextlib.ExitStack() as crowd:
        for count in range(min(5000, most - 200)):
            crowd.enter_context(connect(network)).sendall(b"x" * (count % 2))
        assert processes.descriptor_count(job.agent_pid(VICTIM)) < before + 200
        # The survivors then need new connections, while the idle ones are still open.
        job.kill_nodes(1)
        load.finish(lost=[1])
