"""The file server of a protected job's folder stops answering."""

import contextlib
import os
import signal

import pytest
from harness import processes
from harness.processes import text_of
from harness.shared_folder import Mount
from protecting import ORDINARY, PROTECT, await_fresh_checkpoint, needs_images

pytestmark = needs_images


@pytest.fixture
def mount(tmp_path):
    for name in "server", "mounted":
        (tmp_path / name).mkdir(mode=0o700)
    with Mount(tmp_path / "server", tmp_path / "mounted") as mounted:
        yield mounted


@contextlib.contextmanager
def stalled(mount):
    processes.strike(mount.pid, signal.SIGSTOP)
    try:
        yield
    finally:
        os.kill(mount.pid, signal.SIGCONT)


def test_a_job_goes_on_while_its_checkpoint_folder_stalls(job, mount, tmp_path):
    flags = [*PROTECT, "--checkpoint-dir", tmp_path / "mounted/saved"]
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=flags, under=mount.enter(job.folder))
    job.wait_until(lambda: all(text_of(job.folder / f"steps.{rank}") for rank in range(2)), "the first writes")
    job.wait_until(lambda: [event for event in job.events("checkpoint") if event["state"] == "on_disk"], "a flush")
    with stalled(mount):
        for _ in range(4):
            await_fresh_checkpoint(job)
    (job.folder / "stop").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("has_folder", [False, True])
def test_sigint_ends_a_job_whose_tracers_wait_for_a_disk(job, mount, tmp_path, has_folder):
    script = f"echo running; until [ -e stalled ]; do sleep 0.01; done; echo writing; echo > {tmp_path}/mounted/out"
    job.plan("sh", "-c", script, ranks=3, nodes=3, flags=["--protect", *(["--checkpoint-dir", tmp_path / "mounted/saved"] if has_folder else [])])
    for node in range(3):
        job.start_node(node, prefix=mount.enter(job.folder))
    job.wait_for_output("^running", count=3)
    with stalled(mount):
        (job.folder / "stalled").touch()
        job.wait_until(lambda: "writing" in job.stdout, "a write")
        job.launchers[1].send_signal(signal.SIGINT)
        assert [job.wait_for_exit(launcher) for launcher in job.launchers] == [128 + signal.SIGINT] * 3


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("wrapper", [[], ["unshare", "--pid", "--fork"]], ids=["plain", "pid_namespace"])
def test_sigint_ends_a_job_whose_tracer_cannot_be_killed(job, mount, tmp_path, wrapper):
    """The server has taken the tracer's request. So the tracer outlives SIGKILL, and nobody can reap what it traces."""
    job.start(*wrapper, "sh", "-c", f"(echo > {tmp_path}/mounted/halt); true", ranks=1, flags=["--protect"], under=mount.enter(job.folder))
    try:
        job.wait_until(lambda: processes.state(mount.pid) == "T", "the server to stop")
        job.launchers[0].send_signal(signal.SIGINT)
        assert job.wait_for_exit(job.launchers[0]) == 128 + signal.SIGINT
    finally:
        os.kill(mount.pid, signal.SIGKILL)
    assert job.stderr.count("cannot end until a call to the kernel returns") == 1
