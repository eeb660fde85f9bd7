"""While a node's lease has lapsed its processes do nothing, inside MPI or outside, and do not notice."""

import contextlib
import ctypes
import os
import shlex
import signal
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import FENCED_STATUS, SANITIZED, processes, program

PTRACE = ctypes.CDLL(None).ptrace
SEIZE, INTERRUPT, DETACH, ANY_CHILD = 0x4206, 0x4207, 17, 0x40000000

# Its background loop is no MPI program, and is not in the rank's process group.
WRAPPER = """setsid sh -c "while [ ! -e stop ]; do echo >>ticks.script$TOCSIN_RANK.$TOCSIN_ATTEMPT; sleep 0.01; done" &
"$0"; wait"""


def size(job, name):
    path = job.folder / f"ticks.{name}"
    return path.stat().st_size if path.exists() else 0


def stays_still(job, *names):
    before = [size(job, name) for name in names]
    time.sleep(0.5)
    return [size(job, name) for name in names] == before


def attach_debugger(pid, but=()):
    """Returns the threads that it has stopped."""
    threads = [int(name) for name in os.listdir(f"/proc/{pid}/task") if int(name) not in but]
    for thread in threads:
        assert PTRACE(SEIZE, thread, None, None) == 0 and PTRACE(INTERRUPT, thread, None, None) == 0
        os.waitpid(thread, ANY_CHILD)
    return threads


def pause_by_debugger(pids, seconds):
    """The end of the debugger's thread lets all go at once. Otherwise the first could wake mpiexec, which cannot hold the others yet."""
    with ThreadPoolExecutor(1) as debugger:
        debugger.submit(lambda: [attach_debugger(pid) for pid in pids]).result()
        time.sleep(seconds)


@contextlib.contextmanager
def held_by_debugger(pid, but=()):
    """Freezes a process, all but the threads that are given, so that no SIGCONT wakes it."""
    threads = attach_debugger(pid, but)
    try:
        yield
    finally:
        # The first thread to go on may end the process. Its parent then sees that only once the rest are reaped here, the main one last.
        dying = [thread for thread in threads if PTRACE(DETACH, thread, None, None) != 0]
        for thread in reversed(dying):
            os.waitpid(thread, ANY_CHILD)


@pytest.mark.parametrize("frozen", ["nothing", "agent", "agent and mpiexec", "agent and a debugged launcher"])
def test_nodes_that_are_cut_off_write_nothing_beside_their_successors(job, new_network, frozen):
    network = new_network(5)
    job.start_nodes("sh", "-c", WRAPPER, program("ticker"), ranks=5, nodes=5, network=network,
                    flags=["--max-restarts", 1])
    job.wait_for_output("^running", count=5)
    stopped = [job.agent_pid(4)] * ("agent" in frozen) + [job.launchers[4].pid] * ("mpiexec" in frozen)
    processes.send(stopped, signal.SIGSTOP)
    with held_by_debugger(job.launchers[4].pid) if "debugged" in frozen else contextlib.nullcontext():
        network.partition([0, 1, 2], [3, 4])
        job.wait_for_output("^running", count=10)
        # A rank that has to stop itself reaches only its own process group.
        writers = ["3.0", "4.0", "script3.0"] + ["script4.0"] * ("debugged" not in frozen)
        job.wait_until(lambda: stays_still(job, *writers), "the old processes to stand still", limit=1)

    processes.send(stopped, signal.SIGCONT)
    network.heal()
    assert [job.wait_for_exit(job.launchers[node]) for node in (3, 4)] == [FENCED_STATUS] * 2
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("flags", [
    pytest.param([], id="plain"),
    pytest.param(["--protect"], id="protected",
                 marks=pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved"))])
def test_a_stop_is_not_seen_and_is_no_stall(job, new_network, flags):
    network = new_network(3)
    job.start_nodes(program("ticker"), ranks=3, nodes=3, network=network,
                    flags=["--stall-timeout", "2s", "--pause-tolerance", "2s", *flags])
    job.wait_for_output("^running", count=3)
    network.isolate(0, 1, 2)
    job.wait_until(lambda: stays_still(job, "0.0", "1.0", "2.0"), "the ranks to stop", limit=30)
    time.sleep(3)
    processes.strike(job.launchers[2].pid, signal.SIGSTOP)  # It must not hold its ranks for ever.
    network.heal()
    job.wait_until(lambda: not any(stays_still(job, f"{rank}.0") for rank in range(3)), "the ranks to go on")
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert job.stdout == "running\n" * 3 and job.events("eviction") == []


@pytest.mark.parametrize("is_late", [False, True], ids=["on time", "ranks paused across the lease's end"])
def test_a_stop_is_not_seen_though_mpiexec_is_stopped_with_its_agents(job, is_late):
    job.start("bash", "-c", 'set -m; "$0"; exit $?', program("ticker"), ranks=3, nodes=3)
    job.wait_for_output("^running", count=3)
    frozen = [job.launchers[0].pid, *map(job.agent_pid, range(3))]
    processes.send(frozen, signal.SIGSTOP)
    if is_late:
        programs = [int(processes.text_of(f"/proc/{wrapper}/task/{wrapper}/children")) for wrapper in map(job.rank_pid, range(3))]
        pause_by_debugger(programs, seconds=4)  # The lease lasts a little over 3 s.
    job.wait_until(lambda: stays_still(job, "0.0", "1.0", "2.0"), "the ranks to stop", limit=20)
    job.wait_until(lambda: processes.state(frozen[0]) == "T", "mpiexec to be stopped as it was")
    processes.send(frozen, signal.SIGCONT)
    job.wait_until(lambda: not any(stays_still(job, f"{rank}.0") for rank in range(3)), "the ranks to go on")
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert job.events("eviction") == [] and "Stopped" not in job.stderr
    assert is_late or job.stdout == "running\n" * 3  # The debugger itself interrupts the ranks' calls.


def test_a_fenced_node_exits_though_a_rank_woke_its_mpiexec_just_after_the_thaw(job):
    """A rank found mpiexec stopped, but its SIGCONT comes after the user's. So mpiexec stops itself again, and nobody else continues it."""
    job.start_nodes(program("ticker"), ranks=3, nodes=3, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^running", count=3)
    launcher, agent = job.launchers[2], job.agent_pid(2)
    processes.strike(agent, signal.SIGSTOP)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    assert ctypes.CDLL(None).sigqueue(launcher.pid, signal.SIGCONT, None) == 0
    job.wait_until(lambda: processes.state(launcher.pid) == "T", "mpiexec to stop itself")
    os.kill(agent, signal.SIGCONT)
    assert job.wait_for_exit(launcher) == FENCED_STATUS


@pytest.mark.parametrize("number", [signal.SIGCONT, signal.SIGWINCH], ids=["trap", "ignored signal"])
def test_what_only_a_tracer_hears_of_cuts_no_write_short(job, number):
    """A blocked SIGCONT leaves each held thread with a trap to take, as does a second search that comes before its stop is collected."""
    job.start("env", "--block-signal=CONT", program("ticker"), ranks=3, nodes=3)
    job.wait_for_output("^running", count=3)
    threads = [(pid, int(name)) for pid in map(job.rank_pid, range(3)) for name in os.listdir(f"/proc/{pid}/task")]
    agents = [*map(job.agent_pid, range(3))]
    processes.send(agents, signal.SIGSTOP)
    job.wait_until(lambda: all(processes.state(thread) == "t" for _, thread in threads), "the ranks to be held")
    for pid, thread in threads:
        assert ctypes.CDLL(None).tgkill(pid, thread, number) == 0
    processes.send(agents, signal.SIGCONT)
    job.wait_until(lambda: not any(stays_still(job, f"{rank}.0") for rank in range(3)), "the ranks to go on")
    (job.folder / "stop").touch()
    assert job.wait() == 0 and job.stdout == "running\n" * 3


def test_a_rank_that_has_stopped_itself_goes_on_when_its_agent_thaws(job):
    job.start_nodes("sh", "-c", '"$0"; exit $?', program("ticker"), ranks=3, nodes=3)
    job.wait_for_output("^running", count=3)
    frozen = [job.agent_pid(2)]
    with held_by_debugger(job.launchers[2].pid):
        processes.send(frozen, signal.SIGSTOP)
        job.wait_until(lambda: stays_still(job, "2.0"), "the rank to stop", limit=20)
    processes.send(frozen, signal.SIGCONT)
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert job.events("eviction") == []


def test_a_rank_that_thaws_first_does_not_go_on_with_its_write_to_a_file(job):
    job.start_nodes(program("paused_write"), ranks=3, nodes=3, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^paused")
    rank = job.rank_pid(2)
    with held_by_debugger(job.launchers[2].pid), held_by_debugger(job.agent_pid(2)), held_by_debugger(rank, but=[rank]):
        job.wait_until(lambda: job.events("eviction"), "the eviction")
        (job.folder / "go").touch()
        job.wait_until(lambda: not (job.folder / "go").exists(), "the rank to go on")
        time.sleep(0.5)
    assert job.wait_for_exit(job.launchers[2]) == FENCED_STATUS
    assert (job.folder / "field").read_bytes() == b"a"
    (job.folder / "stop").touch()
    job.wait()


@pytest.mark.parametrize("call", ["delete", "preallocate"])
def test_a_rank_that_thaws_first_neither_deletes_nor_extends_a_file(job, call):
    job.start_nodes(program("paused_change"), call, ranks=3, nodes=3, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^paused")
    rank = job.rank_pid(2)
    with held_by_debugger(job.launchers[2].pid), held_by_debugger(job.agent_pid(2)), held_by_debugger(rank, but=[rank]):
        job.wait_until(lambda: job.events("eviction"), "the eviction")
        (job.folder / "go").touch()
        job.wait_until(lambda: not (job.folder / "go").exists(), "the rank to go on")
        time.sleep(0.5)
    assert job.wait_for_exit(job.launchers[2]) == FENCED_STATUS
    assert (job.folder / "field").read_bytes() == b""
    (job.folder / "stop").touch()
    job.wait()


def test_threads_that_thaw_first_change_no_file_outside_mpi_either(job):
    ways = ["write", "pwrite", "writev", "stdio", "ftruncate", "open", "rename", "unlink", "dprintf"]
    for way in ways:
        (job.folder / way).write_text("old")
    job.start_nodes(program("paused_writers"), *ways, ranks=3, nodes=3, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^paused .*\n", count=len(ways))
    rank, threads = job.rank_pid(2), [record["thread"] for record in job.records("paused")]

    def has_gone_on(way, thread):
        """It makes no other call that sleeps between its sign and its change."""
        return (job.folder / f"began.{way}").exists() and processes.state(thread) in ("S", "")

    with held_by_debugger(job.launchers[2].pid), held_by_debugger(job.agent_pid(2)), held_by_debugger(rank, but=threads):
        job.wait_until(lambda: job.events("eviction"), "the eviction")
        (job.folder / "go").touch()
        job.wait_until(lambda: all(has_gone_on(way, thread) for way in ways for thread in threads), "the threads to go on")
        assert {way: processes.text_of(job.folder / way) for way in ways} == dict.fromkeys(ways, "old")
    assert job.wait_for_exit(job.launchers[2]) == FENCED_STATUS
    assert all((job.folder / way).read_text() == "old" for way in ways)
    (job.folder / "stop").touch()
    job.wait()


PAUSED_COMMANDS = {  # Each has been started, and waits for a line before it changes the file of its name.
    "redirection": ["sh", "-c", "read line; mkdir began.$0; echo new >$0"],
    "builtin": ["bash", "-c", "exec 3<>$0; read line; mkdir began.$0; echo new >&3"],
    "python": ["/usr/bin/python3", "-c", "import os; input(); os.mkdir('began.python'); os.remove('python')"],
}


def test_nor_do_wrappers_and_their_commands(job):
    script = ""
    for way, command in PAUSED_COMMANDS.items():
        (job.folder / way).write_text("old")
        os.mkfifo(job.folder / f"go.{way}")
        script += f"setsid {shlex.join([*command, way])} <>go.{way} & echo paused pid=$!\n"
    job.start_nodes("sh", "-c", f'if [ $TOCSIN_RANK = 2 ]; then {script} fi; "$0"', program("paused_writers"),
                    ranks=3, nodes=3, flags=["--stall-timeout", "5s"])
    job.wait_for_output("^paused .*\n", count=len(PAUSED_COMMANDS))
    pids = dict(zip(PAUSED_COMMANDS, (record["pid"] for record in job.records("paused"))))

    def is_at_the_gate_or_gone(pid):
        nanosleep = "35 "
        return processes.state(pid) in ("Z", "") or processes.text_of(f"/proc/{pid}/syscall").startswith(nanosleep)

    with held_by_debugger(job.launchers[2].pid), held_by_debugger(job.agent_pid(2)):
        job.wait_until(lambda: job.events("eviction"), "the eviction")
        for way, pid in pids.items():
            (job.folder / f"go.{way}").write_text("\n")
            job.wait_until(lambda: (job.folder / f"began.{way}").exists() and is_at_the_gate_or_gone(pid), way)
        assert {way: processes.text_of(job.folder / way) for way in pids} == dict.fromkeys(pids, "old")
    assert job.wait_for_exit(job.launchers[2]) == FENCED_STATUS
    assert all((job.folder / way).read_text() == "old" for way in pids)
    (job.folder / "stop").touch()
    job.wait()
