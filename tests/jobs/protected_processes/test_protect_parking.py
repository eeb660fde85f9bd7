"""Every rank is parked before any is saved, a dying one is never saved, and a healthy one cannot tell."""

import ctypes
import errno
import os
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import pytest
from harness import BUILD, processes, program
from protecting import (PROTECT, await_fresh_checkpoint, await_rollback, finish, generation, kill_rank, needs_images,
                        pid_of, tocsin)

pytestmark = needs_images

PARKING = program("parking")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
BLOCKING_SIGTERM = [sys.executable, "-c",
                    "import os, signal, sys; signal.pthread_sigmask(0, [signal.SIGTERM]); os.execv(sys.argv[1], sys.argv[1:])"]
OLD_KERNEL = {"LD_PRELOAD": BUILD / "tests/libold_kernel.so"}


def checkpoint(job):
    assert tocsin(job, "checkpoint").returncode == 0


def test_a_host_is_not_saved_while_another_still_writes(job):
    (job.folder / "counters").write_bytes(bytes(4096))
    job.start(PARKING, "late_writer", ranks=2, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^ready")
    (job.folder / "asked").touch()
    checkpoint(job)
    kill_rank(job, 0)
    finish(job, 2)


def test_a_rank_that_is_saved_at_the_end_of_mpi_init_can_be_restored(job):
    job.start(program("held_in_init"), flags=ON_DEMAND)
    job.wait_for_output("^held")
    checkpoint(job)
    rank = pid_of(job, 0)
    processes.strike(rank, signal.SIGSTOP)
    job.wait_until(lambda: "\nState:\tt" in processes.text_of(f"/proc/{rank}/status"), "the rank to stop")
    (job.folder / "go").touch()
    kill_rank(job, 0)
    assert job.wait() == 0 and generation(job) == 1


def test_ranks_that_poll_for_a_file_do_not_starve_its_writer(job):
    job.start(PARKING, "polling", ranks=96, flags=ON_DEMAND)
    assert job.wait() == 0


@pytest.mark.usefixtures("as_lone_user")
def test_links_that_wait_for_computing_ranks_do_not_prevent_a_checkpoint(job):
    # Without these capabilities, the limit applies to descriptors in flight too.
    unprivileged = ["setpriv", "--bounding-set=-sys_admin,-sys_resource"] if os.geteuid() == 0 else []
    job.start(PARKING, "late_half", ranks=64, flags=ON_DEMAND, under=[*unprivileged, "prlimit", "--nofile=2048"])
    job.wait_for_output("^ready", count=32)
    checkpoint(job)
    finish(job, 64)


def test_a_thread_that_is_slow_to_stop_only_puts_checkpoints_off(job):
    job.start(PARKING, "held_thread", ranks=2, flags=PROTECT)
    job.wait_for_output("^ready", count=2)
    job.wait_for_output("waited .* a chance to take a checkpoint")
    time.sleep(10)  # Long enough for an obstacle to count as lasting.
    (job.folder / "released").touch()
    await_fresh_checkpoint(job)
    finish(job, 2)


def test_a_thread_that_blocks_every_signal_ends_the_job_and_is_named(job):
    job.start(PARKING, "deaf_thread", ranks=2, flags=PROTECT)
    assert job.wait() == 1
    assert "does not stop for a signal" in job.stderr


def is_parked(pid):
    """The handler blocks every signal that can be blocked."""
    return "SigBlk:\tfffffffffffbfeff" in processes.read(pid, "status")


@pytest.mark.parametrize("number", [signal.SIGUSR1, signal.SIGSEGV])
def test_a_signal_that_kills_a_parked_rank_does_not_kill_it_again(job, new_job, number):
    flags = [*ON_DEMAND, "--checkpoint-dir", job.folder / "saved"]
    job.start(PARKING, "slow_to_park", ranks=2, nodes=2, flags=flags)
    job.wait_for_output("^ready")
    pid = pid_of(job, 0)
    with ThreadPoolExecutor() as pool:
        # After a stop no rank runs again, so the version is confirmed with the signal still waiting.
        pool.submit(tocsin, job, "checkpoint", "--stop")
        job.wait_until(lambda: is_parked(pid), "rank 0 to park")
        os.kill(pid, number)
        (job.folder / "parked").touch()
    assert job.wait() == 85

    resumed = new_job()
    resumed.folder = job.folder
    (job.folder / "events.jsonl").unlink()
    resumed.start(PARKING, "slow_to_park", ranks=2, nodes=2, flags=flags)
    resumed.wait_for_output("resuming from checkpoint")
    finish(resumed, 2)
    assert generation(resumed) == 0


@pytest.mark.parametrize("flags", [0, 0x4000_0000], ids=["blocking", "nodefer"])
def test_a_rank_is_not_saved_in_its_crash_handler(job, flags):
    job.start("prlimit", "--core=0", PARKING, "crash_handler", flags, ranks=2, flags=PROTECT)
    job.wait_for_output("^ready", count=2)
    await_fresh_checkpoint(job)
    os.kill(pid_of(job, 0), signal.SIGABRT)
    job.wait_for_output("^reporting")
    time.sleep(1)  # Several checkpoints fall due.
    await_rollback(job, (job.folder / "reported").touch)
    await_fresh_checkpoint(job)
    finish(job, 2)
    assert generation(job) == 1


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@" || exit', "sh"]], ids=["plain", "wrapped"])
def test_a_rank_that_has_been_asked_to_end_is_not_saved(job, wrapper):
    job.start(*wrapper, PARKING, "deferred_death", flags=PROTECT)
    job.wait_for_output("^ready")
    await_fresh_checkpoint(job)
    pid = pid_of(job, 0)
    os.kill(processes.children(pid)[0] if wrapper else pid, signal.SIGTERM)
    job.wait_for_output("^flagged")
    time.sleep(1)  # Several checkpoints fall due.
    await_rollback(job, (job.folder / "stepped").touch)
    finish(job, 1)
    assert generation(job) == 1


def test_a_rank_that_has_taken_a_request_to_end_by_sigwait_is_not_saved(job):
    job.start(*BLOCKING_SIGTERM, PARKING, "awaited_death", flags=PROTECT)
    job.wait_for_output("^ready")
    await_fresh_checkpoint(job)
    os.kill(pid_of(job, 0), signal.SIGTERM)
    job.wait_for_output("^flagged")
    time.sleep(1)  # Several checkpoints fall due.
    await_rollback(job, (job.folder / "stepped").touch)
    finish(job, 1)
    assert generation(job) == 1


@pytest.mark.parametrize("is_duplicate, rollbacks", [(0, 0), (1, 0), (1, 1)], ids=["plain", "duplicate", "restored"])
def test_a_rank_that_has_read_a_request_to_end_from_a_signalfd_is_not_saved(job, is_duplicate, rollbacks):
    job.start(*BLOCKING_SIGTERM, PARKING, "reads_request_to_end", is_duplicate, flags=PROTECT)
    job.wait_for_output("^ready")
    await_fresh_checkpoint(job)
    if rollbacks:
        kill_rank(job, 0)
        await_fresh_checkpoint(job)
    os.kill(pid_of(job, 0), signal.SIGTERM)
    job.wait_for_output("^flagged")
    time.sleep(1)  # Several checkpoints fall due.
    await_rollback(job, (job.folder / "stepped").touch)
    finish(job, 1)
    assert generation(job) == rollbacks + 1


def test_a_checkpoint_does_not_stretch_a_timeout(job):
    """A wait that began again would take at least 6 + 8 s. A loaded machine has that difference to spare."""
    job.start(PARKING, "timed_waits", 8, flags=ON_DEMAND)
    job.wait_for_output("^ready")
    time.sleep(6)
    tocsin(job, "checkpoint")
    finish(job, 1)
    took = [value for record in job.records("took") for value in record.values()]
    assert len(took) == 2 and 8000 <= min(took) and max(took) < 13_900


@pytest.mark.parametrize("flags", [ON_DEMAND, PROTECT], ids=["alone", "with-checkpoints"])
def test_ignored_signals_neither_stretch_a_wait_nor_cut_a_write_short(job, flags):
    job.start(PARKING, "ignored_signals", flags=flags)
    finish(job, 1)


@pytest.mark.parametrize("flags", [ON_DEMAND, PROTECT], ids=["alone", "with-checkpoints"])
def test_an_ignored_signal_that_another_thread_takes_ends_no_call_early(job, flags):
    job.start(PARKING, "stolen_signals", flags=flags)
    finish(job, 1)


def test_nor_does_it_cut_a_read_of_random_bytes_short(job):
    job.start(PARKING, "stolen_signals_in_reads", flags=ON_DEMAND)
    finish(job, 1)


@pytest.mark.parametrize("flags", [ON_DEMAND, PROTECT], ids=["alone", "with-checkpoints"])
def test_ignored_signals_cut_no_other_transfer_short(job, flags):
    job.start(PARKING, "ignored_signals_in_transfers", flags=flags)
    finish(job, 1)


def test_a_rank_that_waits_for_sigterm_with_no_siginfo_is_shielded_too(job):
    job.start(*BLOCKING_SIGTERM, PARKING, "polls_for_sigterm", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])
    job.wait_for_output("^ready")
    os.kill(pid_of(job, 0), signal.SIGTERM)
    finish(job, 1)


def test_a_rank_that_only_looks_for_a_pending_sigterm_is_shielded_too(job):
    job.start(*BLOCKING_SIGTERM, PARKING, "peeks_at_sigterm", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])
    job.wait_for_output("^ready")
    os.kill(pid_of(job, 0), signal.SIGTERM)
    finish(job, 1)


def test_a_checkpoint_makes_a_copy_within_one_file_neither_shorter_nor_longer(job):
    job.start(PARKING, "copies_within_file", flags=ON_DEMAND)
    job.wait_for_output("^ready")
    for _ in range(10):
        checkpoint(job)
    finish(job, 1)


def lends_descriptors():
    pidfd_getfd = 438
    libc = ctypes.CDLL(None, use_errno=True)
    return libc.syscall(pidfd_getfd, -1, 0, 0) < 0 and ctypes.get_errno() == errno.EBADF


@pytest.mark.skipif(not lends_descriptors(), reason="needs Linux 5.6")
@pytest.mark.parametrize("rollbacks", [0, 1])
def test_a_rank_that_reads_a_signalfd_sees_only_the_jobs_own_sigterm(job, rollbacks):
    job.start(*BLOCKING_SIGTERM, PARKING, "reads_sigterm", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"])
    job.wait_for_output("^ready")
    os.kill(pid_of(job, 0), signal.SIGTERM)
    checkpoint(job)
    if rollbacks:
        kill_rank(job, 0)
    finish(job, 1)


@pytest.mark.parametrize("scenario", ["reads_request_to_end", "polls_signalfd"])
def test_on_an_old_kernel_a_rank_never_acts_on_an_outsiders_sigterm_from_a_signalfd(job, scenario):
    job.start(*BLOCKING_SIGTERM, PARKING, scenario, 0, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"], env=OLD_KERNEL)
    job.wait_for_output("^ready")
    checkpoint(job)
    os.kill(pid_of(job, 0), signal.SIGTERM)
    finish(job, 1)
    assert "flagged" not in job.stdout


@pytest.mark.parametrize("then, rollbacks", [(1, 0), (1, 1), (2, 0)], ids=["closes", "closes a restored one", "unblocks"])
def test_nor_does_one_that_leaves_no_trace_of_having_seen_it(job, then, rollbacks):
    job.start(*BLOCKING_SIGTERM, PARKING, "polls_signalfd", then, flags=[*ON_DEMAND, "--checkpoint-dir", "saved"], env=OLD_KERNEL)
    job.wait_for_output("^ready")
    checkpoint(job)
    if rollbacks:
        kill_rank(job, 0)
        checkpoint(job)
    os.kill(pid_of(job, 0), signal.SIGTERM)
    finish(job, 1)
    assert "flagged" not in job.stdout


def test_a_duplicate_of_a_signalfd_that_is_made_after_a_rollback_names_the_old_pid(job):
    job.start(PARKING, "duplicates_signalfd", flags=ON_DEMAND)
    job.wait_for_output("^ready")
    checkpoint(job)
    kill_rank(job, 0)
    finish(job, 1)


def test_a_rank_that_outlasts_a_request_to_end_goes_back_to_before_it(job):
    job.start(PARKING, "deferred_death", flags=[*PROTECT, "--stall-timeout", "4s"])
    job.wait_for_output("^ready")
    await_fresh_checkpoint(job)
    kill_rank(job, 0, signal.SIGTERM)
    await_fresh_checkpoint(job)
    finish(job, 1)


def test_a_rank_that_has_handled_a_fatal_signal_is_saved(job):
    job.start(PARKING, "handled_signal", flags=ON_DEMAND)
    job.wait_for_output("^ready")
    checkpoint(job)
    finish(job, 1)


def test_a_checkpoint_takes_nothing_of_a_coroutines_stack(job):
    job.start(PARKING, "small_stack", flags=ON_DEMAND)
    job.wait_for_output("^ready")
    checkpoint(job)
    (job.folder / "sleep").touch()
    for _ in range(3):
        checkpoint(job)
    kill_rank(job, 0)
    finish(job, 1)


def test_thread_local_storage_leaves_the_librarys_threads_their_stacks(job):
    job.start("prlimit", "--stack=2097152", program("thread_storage"), flags=ON_DEMAND)
    checkpoint(job)
    kill_rank(job, 0)
    finish(job, 1)


def test_a_child_that_is_forked_during_a_checkpoint_can_ask_for_its_rank(job):
    job.start(PARKING, "forking", flags=PROTECT)
    job.wait_for_output("^ready")
    time.sleep(1)  # Several checkpoints are tried.
    finish(job, 1)


def test_a_restored_rank_shares_a_window_with_a_new_child(job):
    job.start(PARKING, "window_with_new_child", flags=ON_DEMAND)
    job.wait_for_output("^ready")
    checkpoint(job)
    kill_rank(job, 0)
    finish(job, 1)


def test_the_job_says_that_a_rank_outside_mpi_holds_up_its_checkpoints(job):
    job.start("sh", "-c", f"until test -e stop; do sleep 0.1; done; exec {PARKING} idle", flags=PROTECT)
    job.wait_for_output("a chance to take a checkpoint: a process has yet to finish MPI_Init")
    finish(job, 1)


def test_a_checkpoint_does_not_wait_for_a_lock_that_an_io_profiler_holds(job):
    job.start(program("profiled"), flags=ON_DEMAND)
    for _ in range(3):
        checkpoint(job)
    kill_rank(job, 0)
    finish(job, 1)


def test_a_job_that_never_stops_spawning_is_saved(job):
    job.start("sh", "-c", 'sleep 0.3; exec "$@"', "sh", PARKING, "spawning", ranks=2, nodes=2, flags=ON_DEMAND)
    job.wait_for_output("^ready", count=2)
    for rank in range(2):
        checkpoint(job)
        assert kill_rank(job, rank)["version"] > 0
    finish(job, 2)


@pytest.mark.usefixtures("as_root")
def test_a_rank_whose_spawn_is_sent_back_at_once_lets_itself_be_parked(job):
    """On one core, an agent with real-time priority has answered before the rank would sleep."""
    job.start(PARKING, "spawning", ranks=1, flags=ON_DEMAND, under=["taskset", "-c", str(max(os.sched_getaffinity(0)))])
    job.wait_for_output("^ready")
    for _ in range(5):
        checkpoint(job)
    assert not job.events("parking_failed")
    finish(job, 2)  # The spawned processes come in pairs.
