"""Promise 19 for a wrapper script that has a file open while a rollback takes that file's name."""

from protecting import ORDINARY, PROTECT, await_checkpoint, kill_after_checkpoints, needs_images

pytestmark = needs_images


def start(job, script):
    job.start("sh", "-c", script, "wrapper", ORDINARY, "messages", flags=PROTECT)


def end(job):
    await_checkpoint(job)
    (job.folder / "stop").touch()
    return job.wait()


def check_log(job, ending=""):
    log = (job.folder / "log").read_text()
    assert log.startswith("running") and log.count("passed") == 1 and log.endswith(ending)


def test_a_write_to_a_file_that_the_undo_removed_ends_the_job(job):
    start(job, 'rm -f log; exec >log 2>&1; "$@"; echo done')
    kill_after_checkpoints(job, [0, 0])  # What the script writes after a kill is rolled back, and so no loss.
    assert end(job) == 1
    assert f"writing to {job.folder}/log, which a rollback has removed or replaced" in job.stderr
    check_log(job)


def test_a_wrapper_may_open_the_file_again_and_use_its_scratch_file(job):
    start(job, 'rm -f log; exec >log 3<>scratch; rm scratch; "$@"; echo done >&3 && cat /dev/fd/3 >>log')
    kill_after_checkpoints(job, [0, 0])
    assert end(job) == 0
    check_log(job, "\ndone\n")


def test_a_wrapper_shares_its_offset_again_after_the_next_rollback(job):
    """Only the first rollback takes the file from the wrapper, as when a silent node's file is copied."""
    start(job, 'if [ -e anew ]; then rm log; fi; exec >log; "$@"; echo done')
    await_checkpoint(job)
    (job.folder / "anew").touch()
    kill_after_checkpoints(job, [0])
    await_checkpoint(job)
    (job.folder / "anew").unlink()
    kill_after_checkpoints(job, [0])
    assert end(job) == 0
    check_log(job, "\ndone\n")
