"""The undo records hold no link to a removed file that still has another name, since programs would count it."""

import sys

import pytest
from harness import program
from protecting import kill_rank, needs_images, tocsin

pytestmark = needs_images

STEPS = program("file_steps")
FLAGS = ["--wdir", "run", "--protect", "--checkpoint-every", "1h"]
REPLACE = "echo new >new; mv new restart"


def link_restart(job, *names):
    """The other names are outside the working folder, where only an undo looks for them."""
    for folder in "run", "archive":
        (job.folder / folder).mkdir()
    (job.folder / "run/restart").write_text("old\n")
    for name in names:
        (job.folder / "archive" / name).hardlink_to(job.folder / "run/restart")


def save_at(job, gate):
    job.wait_for_output(f"^at {gate}")
    assert tocsin(job, "checkpoint").returncode == 0


@pytest.mark.parametrize("rank", [0, 1], ids=["same node", "other node"])
def test_gzip_takes_a_file_whose_other_name_has_been_removed(job, rank):
    link_restart(job, "restart")
    job.start(STEPS, "@a", f"0:cat restart >>seen; {REPLACE}", f"{rank}:gzip ../archive/restart", "@b",
              ranks=2, nodes=2, flags=FLAGS)
    save_at(job, "a")
    (job.folder / "run/a").touch()
    job.wait_for_output("^at b")
    kill_rank(job, 0)
    (job.folder / "run/b").touch()
    assert job.wait() == 0 and (job.folder / "run/seen").read_text() == "old\n"
    assert [path.name for path in (job.folder / "archive").iterdir()] == ["restart.gz"]


def test_the_programs_own_links_still_count(job):
    link_restart(job, "one", "two")
    count = f"""{sys.executable} -c 'import os; print(os.fstat(os.open("../archive/one", os.O_RDONLY)).st_nlink)' >>counts"""
    job.start(STEPS, f"0:{count}; {REPLACE}; {count}; rm ../archive/two; {count}", flags=FLAGS)
    assert job.wait() == 0 and (job.folder / "run/counts").read_text().split() == ["3", "2", "1"]


def test_a_process_that_has_such_a_file_open_is_saved_and_restored(job):
    link_restart(job, "restart")
    job.start("sh", "-c", f'{REPLACE}; exec 7<../archive/restart; "$@"; cat <&7 >seen', "sh", STEPS, "@a", flags=FLAGS)
    for _ in range(2):
        save_at(job, "a")
        kill_rank(job, 0)
    (job.folder / "run/a").touch()
    assert job.wait() == 0 and (job.folder / "run/seen").read_text() == "old\n"


def test_a_program_that_only_looks_counts_no_further_link_and_a_rollback_links_the_file_again(job):
    link_restart(job, "restart")
    count = "stat -c %h ../archive/restart >>../counts"
    job.start(STEPS, "@a", f"0:{count}; echo more >>restart; {REPLACE}; {count}", "@b", flags=[*FLAGS, "--protect-ignore", "../counts"])
    save_at(job, "a")
    (job.folder / "run/a").touch()
    job.wait_for_output("^at b")
    kill_rank(job, 0)
    (job.folder / "run/b").touch()
    assert job.wait() == 0 and (job.folder / "counts").read_text().split() == ["2", "1"] * 2
    assert (job.folder / "archive/restart").read_text() == "old\nmore\n"


@pytest.mark.parametrize("flags", [[], ["--checkpoint-dir", "saved"]], ids=["in memory", "on disk"])
def test_a_restored_process_counts_each_visible_subfolder(job, flags):
    """The rollback hides the first folder from mktemp. That leaves `old` and the second."""
    (job.folder / "run/top/old").mkdir(parents=True)
    counting = ("import os, subprocess, sys; subprocess.run(sys.argv[1:], check=True, close_fds=False); "
                "print(os.stat('top').st_nlink, os.fstat(os.open('top', os.O_RDONLY)).st_nlink, file=open('counts', 'w'))")
    job.start(sys.executable, "-c", counting, STEPS, "@a", "0:mktemp -d -p top", "@b", flags=[*FLAGS, *flags])
    save_at(job, "a")
    (job.folder / "run/a").touch()
    job.wait_for_output("^at b")
    kill_rank(job, 0)
    (job.folder / "run/b").touch()
    assert job.wait() == 0 and (job.folder / "run/counts").read_text().split() == ["4", "4"]
