"""What a rank can still write when its frozen node runs again after its eviction (promise 8, and journal/limits.md)."""

import signal

from harness import FENCED_STATUS, processes, program
from protecting import needs_images
from storing import ON_DEMAND, checkpoint

WAYS = ["library", "direct", "mapping"]


def start(job, *flags, nodes=3):
    (job.folder / "gates").mkdir()
    job.start_nodes(program("thawed_writers"), ranks=3, nodes=nodes, flags=["--stall-timeout", "5s", *flags])
    job.wait_for_output("^waiting .*\n", count=len(WAYS))


def contents(job):
    return {way: (job.folder / way).read_text() for way in WAYS}


def give_letter(job, letter):
    (job.folder / "gates/go").unlink(missing_ok=True)
    (job.folder / "gates/go").symlink_to(letter)


def freeze_until_evicted(job):
    """Returns the node's processes, with its rank first."""
    frozen = list(dict.fromkeys([job.rank_pid(2), *job.node_pids(2), job.launchers[2].pid]))
    processes.send(reversed(frozen), signal.SIGSTOP)
    job.wait_until(lambda: job.events("eviction"), "the eviction")
    return frozen


def thaw(job, frozen):
    processes.send(frozen, signal.SIGCONT)
    assert job.wait_for_exit(job.launchers[2]) == FENCED_STATUS
    job.wait_until(lambda: all(map(processes.is_gone, frozen)), "the node's processes to die")


def test_an_unprotected_rank_writes_nothing_through_the_c_library_and_is_killed(job):
    start(job)
    frozen = freeze_until_evicted(job)
    give_letter(job, "x")
    thaw(job, frozen)
    assert contents(job)["library"] == "-"
    (job.folder / "gates/stop").touch()
    job.wait()


@needs_images
def test_a_protected_rank_changes_no_file_in_any_way(job):
    start(job, *ON_DEMAND, "--protect-ignore", "gates", "--spare-nodes", 1, nodes=4)
    checkpoint(job)
    frozen = freeze_until_evicted(job)
    give_letter(job, "y")
    job.wait_until(lambda: contents(job) == dict.fromkeys(WAYS, "y"), "the replacement to write")
    give_letter(job, "x")
    thaw(job, frozen)
    (job.folder / "gates/stop").touch()
    assert job.wait() == 0 and contents(job) == dict.fromkeys(WAYS, "y")
