"""An open file comes back as itself, whatever has become of the name that it was opened by."""

import contextlib

import pytest
from harness import HAS_ROOT, program
from harness.shared_folder import Mount
from protecting import await_fresh_checkpoint, await_rollback, kill_rank, needs_images, pid_of, tocsin

pytestmark = needs_images

STEPS = program("file_steps")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
WRITES = ["1=one", "@a", "1=two", "@b", "1=three"]


def roll_back_and_finish(job, fault=lambda job: kill_rank(job, 1), after_checkpoint=lambda: None):
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    after_checkpoint()
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    fault(job)
    (job.folder / "b").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("steps, name", [
    (["1>draft", "1:ln draft result; rm draft"], "result"),
    (["1:mkdir -p drafts out/day", "1>drafts/1", "0:ln drafts/1 out/day/1; rm -r drafts"], "out/day/1"),
    (["1>.nfs_timings"], ".nfs_timings"),
])
def test_a_file_with_another_name_keeps_its_writes(job, steps, name):
    job.start(STEPS, *steps, *WRITES, ranks=2, nodes=2, flags=ON_DEMAND)
    roll_back_and_finish(job)
    assert (job.folder / name).read_text() == "one\ntwo\nthree\n"


def test_a_mapped_file_with_another_name_keeps_its_writes(job):
    job.start(STEPS, "1:echo 0 >draft", "1*draft", "1:ln draft result; rm draft", "1!", "@a", "1!", "@b", "1!", ranks=2, nodes=2, flags=ON_DEMAND)
    roll_back_and_finish(job)
    assert (job.folder / "result").read_text() == "3\n"


def test_a_link_in_the_journal_is_not_taken_for_a_name(job):
    (job.folder / "scratch").touch()
    job.start(STEPS, "1>scratch", "0:rm scratch", *WRITES, ranks=2, nodes=2, flags=ON_DEMAND)
    roll_back_and_finish(job)
    assert not (job.folder / "scratch").exists()


def test_a_silent_nodes_file_goes_back_under_its_other_name(job):
    def freeze(_):
        await_rollback(job, lambda: job.freeze_nodes(1))
        job.kill_nodes(1)

    job.start(STEPS, "1+draft", "1:ln draft result; rm draft", *WRITES, ranks=3, nodes=3,
              flags=[*ON_DEMAND, "--stall-timeout", "4s"])
    roll_back_and_finish(job, freeze)
    assert (job.folder / "result").read_text() == "one\ntwo\nthree\n"


def test_a_frozen_node_does_not_count_as_sharing_an_unlinked_file(job):
    (job.folder / "scratch").touch()
    job.start(STEPS, "1>scratch", "@a", "1:rm scratch", "@b", ranks=3, nodes=3, flags=ON_DEMAND)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    await_rollback(job, lambda: job.freeze_nodes(1))
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    assert tocsin(job, "checkpoint").returncode == 0
    job.kill_nodes(1)
    (job.folder / "b").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("meanwhile", [[], ["1:cat mounted/log > /dev/null"]], ids=["undisturbed", "the new file is read"])
@pytest.mark.parametrize("overtaken", ["never", "once", "always"])
def test_a_file_that_another_host_has_renamed_keeps_its_writes(job, new_job, overtaken, meanwhile):
    """On FUSE, a look-up of the old name can overtake the save's question about the open file."""
    server = new_job().folder
    marker = server.with_name(server.name + ".overtaken")
    (folder := job.folder / "mounted").mkdir()
    with contextlib.ExitStack() as stack:
        mounts = [stack.enter_context(Mount(server, folder)) for _ in range(2)]
        stack.callback(job.close)
        job.plan(STEPS, "1>mounted/log", "0:cd mounted; mv log log.1; echo new > log", *meanwhile, *WRITES[1:], ranks=2, nodes=2,
                 flags=ON_DEMAND)
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(job.folder))
        job.wait_for_output("^at a")
        if overtaken != "never":
            marker.write_text(f"{pid_of(job, 1)} {overtaken}")
        roll_back_and_finish(job, after_checkpoint=lambda: marker.unlink(missing_ok=True))
    assert {path.name: path.read_text() for path in server.iterdir()} == {"log.1": "two\nthree\n", "log": "new\n"}


def start_hosts_apart(job, *steps, command=STEPS):
    """Neither sees the other's processes, and each has a disk of its own at `own`."""
    if not HAS_ROOT:
        pytest.skip("namespaces need root")
    (job.folder / "own").mkdir()
    job.plan(command, *steps, ranks=2, nodes=2, flags=["--protect", "--checkpoint-every", "200ms"])
    for node in range(2):
        job.start_node(node, prefix=["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", "sh", "-c",
                                     'mount -t tmpfs disk own && "$@"', "host"])


def test_an_unlinked_file_that_hosts_share_is_named(job):
    start_hosts_apart(job, "0>scratch", "1>scratch", "0:rm scratch", "@a")
    assert job.wait() == 1
    assert f"ranks on different nodes share {job.folder}/scratch" in job.stderr


@pytest.mark.parametrize("apart", [False, True])
def test_unlinked_files_that_come_and_go_only_put_checkpoints_off(job, apart):
    if apart:
        start_hosts_apart(job, command=program("passing_scratch"))
    else:
        job.start(program("passing_scratch"), ranks=2, flags=["--protect", "--checkpoint-every", "200ms"])
    job.wait_for_output("waited .* a chance to take a checkpoint")
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_unlinked_files_of_one_name_on_different_disks_are_saved(job):
    start_hosts_apart(job, "0>own/scratch", "1>own/scratch", "0:rm own/scratch", "1:rm own/scratch", "@a")
    job.wait_for_output("^at a")
    await_fresh_checkpoint(job)
    (job.folder / "a").touch()
    assert job.wait() == 0
