"""An edited input is noticed even where the usual evidence is lacking: a checksum, or the lost host's notes."""

import contextlib
import glob
import os

import pytest
from harness.shared_folder import Mount
from protecting import needs_images
from test_protect_refusals import shell
from test_protect_resuming import ON_DEMAND, STEPS, go_on, save_at

pytestmark = needs_images

EDIT = "sleep 0.05; echo 2 | dd of=server/$(ls server) conv=notrunc; touch -d 2020-01-01 server/*"


@pytest.mark.parametrize("call", ["chmod 600 served/input", "mv served/input served/done"], ids=["mode", "name"])
@pytest.mark.parametrize("edit, status", [(EDIT, 1), ("true", 0)], ids=["edited", "unchanged"])
def test_a_large_input_on_a_server_that_the_job_has_touched(job, call, edit, status):
    shell(job, "mkdir server served; truncate -s 65M server/input; touch -d 2020-01-01 server/input")
    with Mount(job.folder / "server", job.folder / "served", by_paths=True) as mount:
        job.start("sh", "-c", 'exec "$@" 5<served/input', "sh", STEPS, "@a", f"0:{call}", "@b", flags=ON_DEMAND, under=mount.enter(job.folder))
        save_at(job, "a")
        go_on(job, "a", "b")
        shell(job, edit)
        job.kill_rank(0)
        (job.folder / "b").touch()
        assert job.wait() == status and ("no checksum to tell by" in job.stderr) == bool(status)


@pytest.mark.parametrize("earlier", ["true", "chmod 640 served/input"], ids=["first call", "second call"])
@pytest.mark.parametrize("call", ["chmod 600 served/input", "mv served/input served/done"], ids=["mode", "name"])
@pytest.mark.parametrize("edit, status", [(EDIT, 1), ("true", 0)], ids=["edited", "unchanged"])
def test_a_large_input_on_a_server_that_the_job_touches_after_the_edit(job, earlier, call, edit, status):
    shell(job, "mkdir server served; truncate -s 65M server/input; touch -d 2020-01-01 server/input")
    with Mount(job.folder / "server", job.folder / "served", by_paths=True) as mount:
        job.start("sh", "-c", 'exec "$@" 5<served/input', "sh", STEPS, "@a", f"0:{earlier}", "@b", f"0:{call}", "@c", flags=ON_DEMAND,
                  under=mount.enter(job.folder))
        save_at(job, "a")
        go_on(job, "a", "b")
        shell(job, edit)
        go_on(job, "b", "c")
        job.kill_rank(0)
        if status == 0:  # The second rollback finds the ctime that the first has left.
            job.wait_for_output("^at c", count=2)
            job.kill_rank(0)
        (job.folder / "c").touch()
        assert job.wait() == status and ("no checksum to tell by" in job.stderr) == bool(status)


@pytest.mark.parametrize("before, after", [
    ("true", "ln served/input served/twin"), ("ln served/input served/twin", "true"),
    ("ln served/input served/twin", "ln served/input served/third"), ("ln served/input served/twin", "rm served/twin"),
    ("true", "chmod 600 served/input; ln served/input served/twin"),
], ids=["linked after", "linked before", "twice", "link removed", "mode and link"])
@pytest.mark.parametrize("edit, status", [(EDIT.replace("$(ls server)", "input"), 1), ("true", 0)], ids=["edited", "unchanged"])
def test_a_large_input_on_a_server_that_the_job_links(job, before, after, edit, status):
    shell(job, "mkdir server served; truncate -s 65M server/input; touch -d 2020-01-01 server/input")
    with Mount(job.folder / "server", job.folder / "served", by_paths=True) as mount:
        job.start("sh", "-c", 'exec "$@" 5<served/input', "sh", STEPS, "@a", f"0:{before}", "@b", f"0:{after}", "@c", flags=ON_DEMAND,
                  under=mount.enter(job.folder))
        save_at(job, "a")
        go_on(job, "a", "b")
        shell(job, edit)
        go_on(job, "b", "c")
        job.kill_rank(0)
        if status == 0:  # The second rollback finds the ctime that the first has left.
            job.wait_for_output("^at c", count=2)
            job.kill_rank(0)
        (job.folder / "c").touch()
        assert job.wait() == status and ("no checksum to tell by" in job.stderr) == bool(status)


def has_burst(job):
    """The tracer holds the input until its record of the job's writes has ended."""
    links = [link for pid in job.pids() for link in glob.glob(f"/proc/{pid}/fd/*") if not link.endswith("/5")]
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        return any(os.readlink(link).endswith("served/input") for link in links)
    return True


def status_after(job, setup, before, edit, after):
    """The job has the input open, and makes one call `before` the user's edit and one `after` it. Then it rolls back twice."""
    shell(job, f"mkdir server served; truncate -s 65M server/input; touch -d 2020-01-01 server/input; {setup}")
    with Mount(job.folder / "server", job.folder / "served", by_paths=True) as mount:
        job.start("sh", "-c", 'exec "$@" 5<served/input', "sh", STEPS, "@a", f"0:{before}", "@b", f"0:{after}", "@c", flags=ON_DEMAND,
                  under=mount.enter(job.folder))
        save_at(job, "a")
        go_on(job, "a", "b")
        if edit:  # A removal accounts for any ctime in the next second.
            job.wait_until(lambda: not has_burst(job), "the end of the writes")
            shell(job, "sleep 1.2; touch -r server/input old_time; echo 2 | dd of=server/input conv=notrunc; touch -r old_time server/input")
        go_on(job, "b", "c")
        job.kill_rank(0)
        if not edit:
            job.wait_for_output("^at c", count=2)
            job.kill_rank(0)
        (job.folder / "c").touch()
        return job.wait()


LINKED, CHMOD, RELINKED = "ln server/input server/old", "chmod 600 served/input", "ln served/input served/twin; rm served/twin"


@pytest.mark.parametrize("setup, before, after", [
    (LINKED, "true", CHMOD), (LINKED, CHMOD, "true"), (LINKED, "rm served/old", "true"), ("true", RELINKED, "true"), ("true", RELINKED, CHMOD),
], ids=["mode after", "mode before", "older link removed", "own link removed", "link removed and mode"])
@pytest.mark.parametrize("edit", [True, False], ids=["edited", "unchanged"])
def test_a_large_input_on_a_server_that_has_had_other_names(job, setup, before, after, edit):
    assert status_after(job, setup, before, edit, after) == edit and ("no checksum to tell by" in job.stderr) == edit


ADD = "echo x >> served/input"


@pytest.mark.parametrize("before, after", [
    ("true", ADD), (ADD, "true"), (ADD, ADD), (f"{CHMOD}; {ADD}", f"{ADD}; chmod 640 served/input"), (f"{ADD}; touch -d 2021-01-01 served/input", ADD),
], ids=["write after", "write before", "both", "with modes", "own time"])
@pytest.mark.parametrize("edit", [True, False], ids=["edited", "unchanged"])
def test_a_large_input_on_a_server_that_the_job_adds_to(job, before, after, edit):
    assert status_after(job, "true", before, edit, after) == edit and ("no checksum to tell by" in job.stderr) == edit


@pytest.mark.parametrize("fault", [True, False], ids=["rollback", "no fault"])
def test_an_edit_amid_the_writes_acts_as_one_just_after_the_checkpoint(job, fault):
    """No ctime shows it (journal/limits.md). The job has read a byte before its checkpoint, and reads the next one after it."""
    shell(job, "mkdir server served; printf ab > server/input; truncate -s 65M server/input")
    edit = "touch -r server/input old_time; printf AB | dd of=server/input conv=notrunc; touch -r old_time server/input"
    read = "0:dd bs=1 count=1 <&5 >>result"
    adds = f"0:until [ -e enough ]; do {ADD}; echo adding; sleep 0.05; done; {ADD}"
    with Mount(job.folder / "server", job.folder / "served", by_paths=True) as mount:
        job.start("sh", "-c", 'exec "$@" 5<served/input', "sh", STEPS, read, "@a", read, adds, "@b",
                  flags=ON_DEMAND, under=mount.enter(job.folder))
        save_at(job, "a")
        if fault:
            (job.folder / "a").touch()
            job.wait_for_output("^adding")
        shell(job, f"{edit}; touch enough")
        go_on(job, "a", "b")
        if fault:
            job.kill_rank(0)
        (job.folder / "b").touch()
        # On a busy machine the writes may pause for a second, and then the edit shows.
        is_refused = job.wait() != 0
        assert (fault and "no checksum to tell by" in job.stderr) if is_refused else (job.folder / "result").read_text() == "aB"
    assert (job.folder / "server/input").read_bytes()[:2] == b"AB"


@pytest.mark.parametrize("edit, status", [("echo new >input", 1), ("touch input", 0)], ids=["edited", "touched"])
def test_an_input_that_a_lost_host_with_its_own_working_folder_had_read_again(job, edit, status):
    shell(job, "mkdir work disk0 disk1 disk2; echo old >input")
    reads = "2:cat ../input"
    job.plan(STEPS, reads, "@../a", reads, "@../b", ranks=3, nodes=3, flags=[*ON_DEMAND, "--wdir", "work"])
    with contextlib.ExitStack() as mounts:
        for node in range(3):
            mount = mounts.enter_context(Mount(job.folder / f"disk{node}", job.folder / "work", by_paths=True))
            job.start_node(node, prefix=mount.enter(job.folder))
        save_at(job, "../a")
        (job.folder / "a").touch()
        job.wait_for_output("^at ../b")
        shell(job, edit)
        job.kill_nodes(2)
        (job.folder / "b").touch()
        assert job.wait() == status and ("since the job read it" in job.stderr) == bool(status)
