"""What has been confirmed can be restored, under the limits that it ran with."""

import os

import pytest
from harness import program
from protecting import ORDINARY, check_files, finish, kill_rank, needs_images, tocsin

pytestmark = needs_images

RESTORING = program("restoring")


def roll_back_once(job, *command, ranks=1, **options):
    job.start(*command, ranks=ranks, flags=["--protect", "--checkpoint-every", "1h"], **options)
    job.wait_for_output("^ready", count=ranks)
    assert tocsin(job, "checkpoint").returncode == 0
    assert kill_rank(job, 0)["version"] > 0
    finish(job, ranks)


def test_an_image_need_not_fit_beside_the_new_process(job):
    roll_back_once(job, "prlimit", f"--as={200 << 20}:{1 << 30}", f"--stack={8 << 20}", RESTORING, "raised_limit")


def test_a_low_stack_limit_binds_only_the_ranks(job):
    job.start(ORDINARY, "files", ranks=2, nodes=2, flags=["--protect", "--checkpoint-dir", "saved"],
              under=["prlimit", f"--stack={64 << 10}"])
    job.wait_for_output("^running", count=2)
    assert tocsin(job, "checkpoint").returncode == 0
    assert kill_rank(job, 0)["version"] > 0
    check_files(job, 2, finish(job, 2))


def test_allocations_that_together_exceed_the_hosts_memory_come_back(job):
    roll_back_once(job, RESTORING, "generous_bounds")


@pytest.mark.usefixtures("as_lone_user")
def test_a_rank_that_uses_nearly_all_of_its_descriptors_comes_back(job):
    roll_back_once(job, RESTORING, "many_files", under=["prlimit", "--nofile=256"])


@pytest.mark.parametrize("wrapper", [[], ["sh", "-c", '"$@" || exit', "sh"]], ids=["plain", "wrapped"])
@pytest.mark.usefixtures("as_lone_user")
def test_a_rank_that_has_run_out_of_descriptors_comes_back(job, wrapper):
    roll_back_once(job, *wrapper, RESTORING, "all_descriptors", under=["prlimit", "--nofile=256"])


def test_an_open_file_whose_mode_forbids_writing_comes_back(job):
    unprivileged = ["setpriv", "--bounding-set=-dac_override,-dac_read_search,-fowner"] if os.geteuid() == 0 else []
    roll_back_once(job, RESTORING, "read_only_output", ranks=8, under=unprivileged)
    result = job.folder / "result"
    assert (result.read_text(), result.stat().st_mode & 0o777) == ("r" * 8, 0o444)


def test_a_restored_thread_can_lock_a_robust_mutex(job):
    roll_back_once(job, RESTORING, "robust_mutex")


def test_a_thread_keeps_its_files_in_proc_its_timers_and_its_barriers(job):
    roll_back_once(job, RESTORING, "thread_state")
