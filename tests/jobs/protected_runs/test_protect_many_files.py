"""A checkpoint notes every file that it stands on, however many there are."""

import pytest
from protecting import await_rollback, kill_rank, needs_images, tocsin
from test_protect_resuming import ON_DEMAND, ON_DISK, OWN_DISK, STEPS, go_on, needs_root, save_at, start_hosts, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images

DEEP = "/".join(["d" * 250] * 12)
# Each rank's notes take 5 MB, and no message between agents may have over 16.
HOLDS_MANY = f"""import os, resource, sys
resource.setrlimit(resource.RLIMIT_NOFILE, (2000, 2000))
for index in range(1500):
    os.set_inheritable(os.open("{DEEP}/%s.%d" % (os.environ["TOCSIN_RANK"], index), os.O_WRONLY | os.O_APPEND), True)
    os.truncate("{DEEP}/%s.%d" % (os.environ["TOCSIN_RANK"], index), 1)
os.execv(sys.argv[1], sys.argv[1:])"""


@pytest.mark.usefixtures("as_lone_user")
def test_notes_may_be_longer_than_a_message_between_agents(job):
    (job.folder / DEEP).mkdir(parents=True)
    for name in (f"{rank}.{index}" for rank in range(4) for index in range(1500)):
        (job.folder / DEEP / name).touch()
    job.start("/usr/bin/python3", "-c", HOLDS_MANY, STEPS, "@a", ranks=4, nodes=4, flags=ON_DISK)
    save_at(job, "a")
    assert kill_rank(job, 1)["version"] == 1
    (job.folder / "a").touch()
    assert job.wait() == 0


def test_a_job_does_not_go_on_with_an_old_output_that_has_changed(next_run):
    def start():
        return next_run().start(STEPS, "0:echo one > history; seq 200 | split -l 1 - frame.", "@a", "1:echo two >> history",
                                ranks=2, nodes=2, flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    (job.folder / "history").write_text("1.0\n")
    refused = start()
    assert refused.wait() == 1 and f"{job.folder}/history has been changed" in refused.stderr


def test_a_doubt_about_an_output_outlasts_a_rollback_on_every_node(next_run):
    def start():
        return next_run().start(STEPS, "0:echo one > history", "@a", "@b", "1:echo two >> history", ranks=2, nodes=2, flags=ON_DISK)

    stop_at(job := start(), "a")
    (job.folder / "history").write_text("1.0\n")
    save_at(job := start(), "b")
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 1 and f"{job.folder}/history has been changed" in job.stderr


@pytest.mark.parametrize("change, result", [
    ("1:echo two >> out/history", "one\ntwo\n"), ("1:rm out/history", ""), ("1:mv out old; mkdir out", ""),
    ("0:ln out/history twin; echo two >> twin", "one\ntwo\n")], ids=["written", "removed", "folder renamed", "by a link"])
def test_the_newest_note_on_an_output_holds(next_run, change, result):
    """Rank 0's host does not look at the file again after the first checkpoint. Nor does it after a rollback."""
    def start():
        return next_run().start(STEPS, "0:mkdir out; echo one > out/history", "@a", change, "@b", "0:echo last >> out/history",
                                ranks=2, nodes=2, flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", "b")
    save_at(job, "b")
    kill_rank(job, 0)
    stop_at(job, "b")
    assert start().wait() == 0 and (job.folder / "out/history").read_text() == result + "last\n"


@needs_root
@pytest.mark.parametrize("move", [lambda job: job.kill_nodes(2), lambda job: tocsin(job, "drain", 2)], ids=["lost", "drained"])
def test_many_empty_folders_on_a_hosts_own_disk_go_with_its_ranks(job, move):
    start_hosts(job, "2:cd own; mkdir $(seq 300)", "@a", "2:ls own | wc -l > result", flags=ON_DEMAND, prefix=OWN_DISK)
    save_at(job, "a")
    await_rollback(job, lambda: move(job))
    (job.folder / "a").touch()
    job.wait()
    assert (job.folder / "result").read_text() == "300\n"
