"""`mpiexec --protect` takes programs that have no recovery code through the deaths of ranks."""

import json
import os
import shutil
import signal
import subprocess

import pytest
from harness import processes, program, tool
from protecting import (ORDINARY, PROTECT, await_checkpoint, await_fresh_checkpoint, finish, generation,
                        kill_after_checkpoints, kill_nodes, kill_rank, needs_images, pid_of, tocsin)

# Even without an image a rank is traced, which LeakSanitizer does not bear.
pytestmark = needs_images


@pytest.mark.parametrize("scenario, ranks, nodes", [
    ("messages", 4, 1), ("messages", 6, 3), ("threads", 4, 2), ("accumulates", 4, 2),
    ("runs_commands", 4, 2)])
def test_no_message_is_lost_or_repeated(job, scenario, ranks, nodes):
    job.start(ORDINARY, scenario, ranks=ranks, nodes=nodes, flags=PROTECT)
    kill_after_checkpoints(job, [0, ranks - 1, 1])
    finish(job, ranks)
    assert job.stderr.count("Rolling all ranks back") == 3


def test_a_pipe_that_mpiexec_inherits_is_no_obstacle(job):
    pipe = os.pipe()
    job.start(ORDINARY, "messages", ranks=2, flags=PROTECT, pass_fds=pipe)
    kill_after_checkpoints(job, [1])
    finish(job, 2)
    for end in pipe:
        os.close(end)


def test_links_over_libfabric_come_back(job):
    job.start(ORDINARY, "messages", ranks=4, nodes=3, flags=[*PROTECT, "--transport", "libfabric"],
              env={"FI_PROVIDER": "tcp"})
    kill_after_checkpoints(job, [0, 3])
    await_checkpoint(job)
    finish(job, 4)


def test_a_message_in_a_socket_is_sent_again_while_its_sender_computes(job):
    job.start(ORDINARY, "computes_after_sending", ranks=2, nodes=2, flags=PROTECT)
    job.wait_for_output("^sent")
    await_fresh_checkpoint(job)
    kill_rank(job, 1)
    finish(job, 2)
    assert job.stdout.count("sent") == 1


@pytest.mark.parametrize("nodes", [1, 2])
def test_posted_unexpected_and_unmatched_transfers_complete_after_a_rollback(job, nodes):
    job.start(ORDINARY, "leaves_transfers_pending", ranks=2, nodes=nodes, flags=PROTECT)
    job.wait_for_output("^pending")
    await_fresh_checkpoint(job)
    kill_rank(job, 0)
    finish(job, 2)
    assert job.stdout.count("pending") == 1


def test_a_rank_may_die_again_during_its_restore(job):
    job.start(ORDINARY, "messages", ranks=4, nodes=2, flags=PROTECT)
    confirmed = await_checkpoint(job)
    for rank in [0, 3, 1, 2, 0, 3]:
        assert kill_rank(job, rank)["version"] >= confirmed
    finish(job, 4)


def test_spawned_processes_go_back_too(job):
    job.start(ORDINARY, "spawns", ranks=2, nodes=3, flags=[*PROTECT, "--spare-nodes", 1])
    for size, fault in [(2, lambda: kill_rank(job, 0)), (4, lambda: kill_nodes(job, 1)), (6, lambda: kill_nodes(job, 0))]:
        (job.folder / f"grow.{size}").touch()
        job.wait_for_output(f"^grown size={size + 2}")
        confirmed = await_fresh_checkpoint(job)
        assert fault()["version"] >= confirmed
    (job.folder / "stop").touch()
    assert job.wait() == 0
    assert sorted(record["rank"] for record in job.records("member")) == list(range(8))
    assert len(job.records("grown")) == 3


def test_a_death_before_the_first_checkpoint_starts_the_program_again(job):
    job.start(ORDINARY, "messages", ranks=4, nodes=2, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_for_output("^running", count=4)
    assert kill_rank(job, 2)["version"] == 0
    job.wait_for_output("^running", count=8)
    finish(job, 4)


def test_a_death_after_finalize_is_rolled_back_too(job):
    job.start(ORDINARY, "lingers", ranks=4, nodes=2, flags=PROTECT)
    confirmed = await_checkpoint(job)
    (job.folder / "stop").touch()
    job.wait_for_output("^lingering")
    assert kill_rank(job, 1)["version"] >= confirmed
    job.wait_for_output("^lingering", count=2)
    (job.folder / "leave").touch()
    finish(job, 4)


def test_a_rank_that_waits_in_finalize_is_saved_there(job):
    job.start(ORDINARY, "finalizes_early", ranks=4, nodes=2, flags=PROTECT)
    job.wait_for_output("^finalizing", count=3)
    await_fresh_checkpoint(job)
    kill_rank(job, 2)
    finish(job, 4)


def test_a_crash_that_repeats_ends_the_job_with_its_own_signal(job):
    job.start(ORDINARY, "crashes_at_the_end", ranks=4, nodes=2, flags=PROTECT)
    await_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 128 + signal.SIGSEGV
    assert "was killed by SIGSEGV" in job.stderr and "back to the same bug" in job.stderr


@pytest.mark.parametrize("when, how, status", [
    ("after_init", "abort", 7), ("after_init", "exit3", 3), ("after_finalize", "exit3", 3)])
def test_the_programs_own_failure_is_not_retried(run, when, how, status):
    job = run(program("rank_failure"), "wait", 1, when, how, ranks=4, nodes=2,
              flags=["--protect", "--checkpoint-every", "1h"])
    assert job.status == status
    assert generation(job) == 0


@pytest.mark.parametrize("how", ["abort", "exit"])
@pytest.mark.parametrize("lost", ["rank", "node"])
def test_a_failure_that_a_fault_has_led_to_is_rolled_back(job, lost, how):
    job.start(program("torn_record"), how, ranks=3, nodes=3,
              flags=["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "60s"])
    job.wait_for_output("^begun")
    writer, agent = job.rank_pid(0), job.agent_pid(0)
    # The kernel frees the writer's lock, but the job does not hear of its death yet.
    processes.strike(agent, signal.SIGSTOP)
    os.kill(writer, signal.SIGKILL)
    job.wait_for_output("^torn")
    (job.folder / "go").touch()
    job.kill_nodes(0) if lost == "node" else os.kill(agent, signal.SIGCONT)
    assert job.wait() == 0
    assert generation(job) > 0 and (job.folder / "record").read_text() == "ab"


def test_a_child_that_does_not_end_is_saved_with_its_rank(job):
    job.start(ORDINARY, "keeps_a_child", ranks=4, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [1, 2])
    await_checkpoint(job)
    (child,) = processes.children(pid_of(job, 1))
    assert os.readlink(f"/proc/{child}/exe") == os.path.realpath(shutil.which("sleep"))
    finish(job, 4)


def test_what_cannot_be_saved_is_named_once_and_ends_the_job(run):
    job = run(ORDINARY, "opens_a_socket", ranks=4, nodes=2, flags=PROTECT)
    assert job.status == 1
    (line,) = [line for line in job.stderr.splitlines() if line.startswith("mpiexec: ") and " waited " not in line]
    assert "cannot save" in line and "rank 1" in line and "socket" in line


def test_ulfm_is_refused(run):
    job = run(ORDINARY, "shrinks", ranks=4, nodes=2, flags=["--protect", "--checkpoint-every", "1h"])
    assert job.status == 1
    assert job.stderr.count("MPIX_Comm_shrink") == 1


def test_the_status_and_the_report_show_the_time_lost(job):
    job.start(ORDINARY, "messages", ranks=4, nodes=2, flags=PROTECT)
    kill_after_checkpoints(job, [1])
    await_checkpoint(job)
    status = json.loads(tocsin(job, "status", "--json").stdout)
    assert status["rollbacks"] == 1 and status["seconds_lost"] > 0
    assert status["lost_to"]["checkpoints"] > 0 and status["goodput"] + sum(status["lost_to"].values()) == pytest.approx(1)
    finish(job, 4)
    subprocess.run([tool("tocsin"), "report", "events.jsonl", "-o", "report.html"], cwd=job.folder, check=True)
    page = (job.folder / "report.html").read_text()
    assert '"restore":{' in page and '"cost":' in page
