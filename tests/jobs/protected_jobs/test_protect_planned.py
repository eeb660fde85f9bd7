"""A protected job stops and goes on in another run, and gives up a node with no work lost."""

import re
import signal

import pytest
from harness import processes
from protecting import ORDINARY, Gate, check_files, finish, generation, kill_nodes, kill_rank, needs_images, tocsin

pytestmark = needs_images

SAVED = 85
ON_DISK = ["--checkpoint-dir", "saved"]
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]


@pytest.fixture
def next_run(new_job):
    """Makes jobs that share one folder."""
    def make():
        job = new_job()
        first = new_job.jobs[0]
        job.folder = first.folder
        (job.folder / "events.jsonl").unlink(missing_ok=True)
        return job

    return make


def steps_written(job):
    return len(processes.text_of(job.folder / "steps.0").split())


def await_steps(job):
    before = steps_written(job)
    job.wait_until(lambda: steps_written(job) > before + 10, "more steps")


def contents(folder):
    return {path: path.stat().st_mtime_ns for path in folder.rglob("*")}


def test_a_run_marks_its_output_as_a_repeat_only_if_the_last_was_cut_short(next_run):
    def marks_until(number):
        job = next_run().start(ORDINARY, "files", ranks=2, nodes=2, flags=[*ON_DEMAND, *ON_DISK])
        job.wait_until(lambda: len(job.events("start")) == 2, "the ranks")
        await_steps(job)
        processes.send([job.launchers[0].pid], number)
        job.wait()
        return re.findall("^mpiexec: rollback to (the start|checkpoint)", job.stdout, re.MULTILINE)

    ends = [signal.SIGINT, signal.SIGTERM, signal.SIGINT, signal.SIGINT]
    assert [marks_until(number) for number in ends] == [[], ["the start"], [], ["checkpoint"]]


def test_a_job_stops_twice_goes_on_and_then_says_that_it_has_finished(next_run):
    def start():
        return next_run().start(ORDINARY, "files", ranks=6, nodes=3, flags=[*ON_DEMAND, *ON_DISK])

    job = start()
    await_steps(job)
    processes.send(job.pids(), signal.SIGTERM)  # As a scheduler does: to the ranks too.
    assert job.wait() == SAVED and generation(job) == 0

    job = start()
    job.wait_for_output("resuming from checkpoint")
    await_steps(job)
    assert kill_rank(job, 4)["version"] > 0
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    assert job.wait() == SAVED

    job = start()
    check_files(job, 6, finish(job, 6))
    assert not job.records("running")

    before = contents(job.folder / "saved")
    job = start()
    assert job.wait() == 1 and "already finished" in job.stderr
    assert contents(job.folder / "saved") == before and not job.events()


@pytest.mark.parametrize("has_checkpoint", [True, False])
def test_after_the_loss_of_all_nodes_the_files_go_back_to_the_version_on_disk(next_run, has_checkpoint):
    def start():
        return next_run().start(ORDINARY, "files", ranks=6, nodes=3, flags=[*ON_DEMAND, *ON_DISK])

    job = start()
    await_steps(job)
    if has_checkpoint:
        assert "is on disk" in tocsin(job, "checkpoint").stdout
        await_steps(job)
    job.close()

    job = start()
    check_files(job, 6, finish(job, 6))
    assert len(job.records("running")) == (0 if has_checkpoint else 6)


@pytest.mark.parametrize("fault", [lambda job: kill_rank(job, 3), lambda job: kill_nodes(job, 1)], ids=["rank", "node"])
def test_a_fault_during_the_restore_from_disk_goes_back_to_the_same_version(next_run, tmp_path, fault):
    gate = Gate(tmp_path / "gate")

    def start():
        return next_run().start(*gate.wrapper, ORDINARY, "files", ranks=6, nodes=3, flags=[*ON_DEMAND, *ON_DISK])

    job = start()
    await_steps(job)
    job.launchers[0].send_signal(signal.SIGTERM)
    assert job.wait() == SAVED

    with gate.closed():
        job = start()
        job.wait_until(lambda: len(job.events("start")) == 6, "the restorers")
        assert fault(job)["version"] > 0
    check_files(job, 6, finish(job, 6))
    assert not job.records("running")


def test_the_disk_serves_when_too_many_nodes_are_lost_for_memory(job):
    job.start(ORDINARY, "files", ranks=8, nodes=8, flags=[*ON_DEMAND, *ON_DISK])
    await_steps(job)
    assert "is on disk" in tocsin(job, "checkpoint").stdout
    await_steps(job)
    assert kill_nodes(job, 1, 2, 3)["version"] > 0
    check_files(job, 8, finish(job, 8))


def test_a_folder_is_refused_to_another_job_and_while_one_runs(new_job, job):
    flags = [*ON_DEMAND, "--checkpoint-dir", job.folder / "saved"]
    job.start(ORDINARY, "messages", ranks=2, nodes=2, flags=flags)
    job.wait_for_output("^running", count=2)
    for scenario, ranks, reason in [("messages", 2, "is running"), ("files", 2, "another job"), ("messages", 4, "another job")]:
        other = new_job().start(ORDINARY, scenario, ranks=ranks, nodes=2, flags=flags)
        assert other.wait() == 1 and reason in other.stderr
    finish(job, 2)


def test_a_folder_that_others_can_write_to_is_refused(job):
    (job.folder / "saved").mkdir()
    (job.folder / "saved").chmod(0o777)
    job.start(ORDINARY, "messages", flags=[*ON_DEMAND, *ON_DISK])
    assert job.wait() == 1 and "writable by nobody else" in job.stderr


def test_a_drained_node_leaves_and_no_step_is_taken_twice(job):
    job.start(ORDINARY, "counts_aloud", ranks=6, nodes=4, flags=[*ON_DEMAND, "--spare-nodes", 1])
    for node in [0, 1]:
        job.wait_for_output("^step", count=len(job.records("step")) + 10)
        assert "has left" in tocsin(job, "drain", node).stdout
    steps = finish(job, 6)
    assert sorted(record["number"] for record in job.records("step")) == list(range(steps))
    assert {event["subject"] for event in job.events("eviction")} == {0, 1}


def test_a_host_that_was_named_twice_is_drained_of_both_its_nodes(job):
    job.plan(ORDINARY, "counts_aloud", ranks=5, nodes=3, flags=ON_DEMAND)
    hosts = [job.hosts[index] for index in (0, 1, 1, 2, 2)]
    for node in range(5):
        job.start_node(node, flags=["--hosts", ",".join(hosts)])
    job.wait_for_output("^step")
    assert "has left" in tocsin(job, "drain", job.hosts[1]).stdout
    finish(job, 5)
    assert {event["subject"] for event in job.events("eviction")} == {1, 2}


def test_sigterm_drains_one_machine_and_stops_the_job_when_most_get_it(job):
    job.start_nodes(ORDINARY, "files", ranks=8, nodes=4, flags=[*ON_DEMAND, *ON_DISK])
    await_steps(job)
    job.launchers[1].send_signal(signal.SIGTERM)
    assert job.wait_for_exit(job.launchers[1]) == 128 + signal.SIGTERM
    await_steps(job)
    assert job.wait_until(lambda: job.events("rollback"), "the rollback")[0]["version"] > 0
    processes.send([job.launchers[node].pid for node in (0, 2, 3)], signal.SIGTERM)
    job.wait()
    assert SAVED in {job.launchers[node].returncode for node in (0, 2, 3)}


def test_commands_that_cannot_be_obeyed_say_why(job):
    job.start(ORDINARY, "messages", ranks=2, flags=ON_DEMAND)
    job.wait_for_output("^running", count=2)
    assert "--checkpoint-dir" in tocsin(job, "checkpoint", "--stop").stderr
    assert "last node" in tocsin(job, "drain", 0).stderr
    assert "in memory" in tocsin(job, "checkpoint").stdout
    finish(job, 2)
