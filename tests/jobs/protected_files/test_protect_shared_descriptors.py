"""Threads that use one descriptor with no lock."""

import os
import signal

import pytest
from harness import program
from protecting import await_rollback, needs_images, pid_of

pytestmark = needs_images


@pytest.mark.parametrize("call, writing", [("lseek", "write"), ("read", "write"), ("open", "write"),
                                           ("lseek", "sendfile"), ("lseek", "copy_file_range")])
def test_a_write_is_undone_wherever_another_thread_has_sent_it(job, call, writing):
    old = {job.folder / f"data.{number}": b"o" * (4 if number else 3 << 20) for number in range(300)}
    for path, data in old.items():
        path.write_bytes(data)
    (job.folder / "source").write_text("N")
    job.start(program("moved_offsets"), call, writing, ranks=1, flags=["--protect", "--checkpoint-every", "1h"])
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    assert call == "open" or b"N" in (job.folder / "data.0").read_bytes()
    (job.folder / "a").unlink()
    await_rollback(job, lambda: os.kill(pid_of(job, 0), signal.SIGKILL))
    job.wait_for_output("^at a", count=2)
    assert [path.name for path, data in old.items() if path.read_bytes() != data] == []
