"""A job that was doomed before its newest checkpoint can go back to an older one, unless that would cost it room."""

import os
import signal
import subprocess

from gating import ON_DEMAND, checkpoint_at, model, open_gate
from harness import tool
from protecting import needs_images, pid_of
from recovering import confirmed
from storing import checkpoint, matching

pytestmark = needs_images

ON_DISK = ["--checkpoint-dir", "saved"]
LOG = """
def log(text):
    if os.environ["TOCSIN_RANK"] == "0":
        with open("log", "a") as file:
            print(text, file=file)
"""
NOTES_SIGNAL = """
noted = []
signal.signal(signal.SIGUSR2, lambda *_: noted.append(True))
gate(), log("one"), gate(), log("two")
if noted:
    signal.signal(signal.SIGUSR2, signal.SIG_DFL), os.kill(os.getpid(), signal.SIGUSR2)
gate()
"""
MAY_HANG = """
gate()
hangs = from_rank_0(os.path.exists("gates/mishap"))
log("hang" if hangs else "well"), print("decided", flush=True)
while hangs:
    {step}
"""


def start(job, scenario, *flags):
    command = model(job.folder, LOG + scenario)
    again = lambda: job.start(*command, ranks=2, nodes=2, flags=[*ON_DEMAND, "--protect-ignore", "gates", *flags])  # noqa: E731
    again()
    checkpoint_at(job, 1)
    return again


def log_of(job):
    return (job.folder / "log").read_text().split()


def rewind_fully(job):
    while subprocess.run([tool("tocsin"), "rewind", job.folder / "saved"]).returncode == 0:
        pass
    job.launchers.clear()


def save_a_noted_signal(job):
    os.kill(pid_of(job, 1), signal.SIGUSR2)
    open_gate(job, 1)
    for _ in range(4):
        checkpoint_at(job, 2)
    open_gate(job, 2)


def save_a_hang(job):
    (job.folder / "gates/mishap").touch()
    open_gate(job, 1)
    job.wait_for_output("^decided", count=2)
    for _ in range(4):
        checkpoint(job)
    (job.folder / "gates/mishap").unlink()


def test_without_a_folder_a_crash_loop_ends_the_job_and_gives_up_no_result(job):
    start(job, NOTES_SIGNAL)
    save_a_noted_signal(job)
    assert job.wait() == 128 + signal.SIGUSR2 and {event["version"] for event in job.events("rollback")} == {5}
    assert log_of(job)[0] == "one"


def test_a_checkpoint_from_before_an_endless_loop_of_messages_outlasts_a_resume(job):
    start_again = start(job, MAY_HANG.format(step="time.sleep(0.001), from_rank_0(0)"), *ON_DISK)
    save_a_hang(job)
    checkpoint(job, "--stop")
    assert job.wait() == 85
    job.launchers.clear()
    (job.folder / "events.jsonl").unlink()
    start_again()
    for flags in [], [], [], ["--stop"]:
        checkpoint(job, *flags)
    assert job.wait() == 85
    rewind_fully(job)
    start_again()
    assert job.wait_for_output(r"resuming from checkpoint (\d+)") == ["1"]
    assert job.wait() == 0 and log_of(job) == ["well"]


def test_no_checkpoint_is_kept_for_its_age_if_that_would_keep_a_large_removed_file(job):
    start(job, "log('x' * (20 << 20)), gate(), os.environ['TOCSIN_RANK'] == '0' and os.remove('log'), gate()", *ON_DISK)
    open_gate(job, 1)
    job.wait_for_output("^at gate 2")
    assert matching(job.folder, ".tocsin-undo-*/[0-9]*/kept.*")
    job.wait_until(lambda: checkpoint(job) or not matching(job.folder, ".tocsin-undo-*/*/kept.*") + matching(job.folder, "saved/version-1.*"),
                   "the first checkpoint to go")
    assert max(confirmed(job, "saved")) < 20
    open_gate(job, 2)
    assert job.wait() == 0
