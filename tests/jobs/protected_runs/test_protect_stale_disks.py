"""A job resumes on the disk of a host that it had lost, while those of the hosts that went on are missing."""

import shutil

import pytest
from harness import HAS_ROOT
from protecting import await_rollback, kill_rank, needs_images
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, own_folder, outgrow_aged_versions, save_at, start_hosts, stop_at
from test_protect_resuming import disk, next_run  # noqa: F401

pytestmark = needs_images


def resume_on_the_lost_disk(next_run, disk, first="true", later_versions=0, own_flags=own_folder):
    """Returns the second run. The first has appended `two` after it had lost node 2."""
    def start():
        job = next_run()
        return start_hosts(job, f"2:cd {disk.folder}; {first}", f"@{job.folder}/a", f"2:echo two >> {disk.folder}/log",
                           f"@{job.folder}/middle", f"@{job.folder}/b", flags=ON_DEMAND, own_flags=own_flags, prefix=disk.enter(job.folder))

    job = start()
    save_at(job, job.folder / "a")
    await_rollback(job, lambda: job.kill_nodes(2))
    go_on(job, "a", to=job.folder / "middle")
    if later_versions > 1:  # The first version stays until the ranks have outlived another.
        save_at(job, job.folder / "middle")
        outgrow_aged_versions(disk.view)
    go_on(job, "middle", to=job.folder / "b")
    for _ in range(later_versions):
        save_at(job, job.folder / "b")
    if later_versions > 1:
        job.wait_until(lambda: list(disk.view.glob(".tocsin-undo-*/oldest.*")), "the old records to go")
    kill_all(job)
    for folder in [*job.folder.glob("saved.[01]"), *job.folder.glob("work.[01]")]:
        shutil.rmtree(folder)
    for record in job.folder.glob("saved.2/version-*/written-3"):  # One disk of three is otherwise refused.
        record.unlink()
    (job.folder / "b").touch()
    return start()


@pytest.mark.parametrize("later_versions", [0, 1])
@pytest.mark.parametrize("first, log", [("true", "two\n"), ("echo one > log", "one\ntwo\n")], ids=["unknown", "known"])
def test_files_go_back_whether_or_not_that_host_knew_their_journal(next_run, disk, first, log, later_versions):
    assert resume_on_the_lost_disk(next_run, disk, first, later_versions).wait() == 0
    assert (disk.view / "log").read_text() == log
    assert not list(disk.view.glob(".tocsin-*"))


def test_the_job_is_refused_if_they_no_longer_can(next_run, disk):
    job = resume_on_the_lost_disk(next_run, disk, later_versions=2)
    assert job.wait() == 1 and "no longer has the records" in job.stderr
    assert (disk.view / "log").read_text() == "two\n"


def test_nothing_is_appended_twice_where_the_hosts_share_no_working_folder_either(next_run, disk):
    def own_folders(node):
        (next_run().folder / f"work.{node}").mkdir(exist_ok=True)
        return [*own_folder(node), "--wdir", f"work.{node}"]

    job = resume_on_the_lost_disk(next_run, disk, own_flags=own_folders)
    assert job.wait() == 1 and "has changes of an earlier job" in job.stderr
    assert (disk.view / "log").read_text() == "two\n"


def test_the_journal_of_a_run_that_was_given_up_goes_when_the_job_finishes(next_run):
    def start(*flags):
        return start_hosts(next_run(), "@a", flags=[*ON_DEMAND, "--checkpoint-dir", "saved", *flags],
                           prefix=["unshare", "--mount", "sh", "-c", 'mount -t tmpfs -o mode=700,uid=$(id -u) own saved && exec "$@"', "host"])

    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    (next_run().folder / "saved").mkdir()
    given_up = start()
    save_at(given_up, "a")
    kill_all(given_up)
    job = start("--adopt-files")
    save_at(job, "a")
    await_rollback(job, lambda: job.kill_nodes(0))
    (job.folder / "a").touch()
    job.wait()
    assert [launcher.returncode for launcher in job.launchers[1:]] == [0, 0]
    assert not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("order", ["before", "after"])
def test_that_of_a_job_with_the_same_paths_on_other_hosts_stays(next_run, order):
    """Job a starts before or after job b has been stopped."""
    def start(name):
        mount = f'mkdir -p -m 700 {name}$0 saved && mount --bind {name}$0 saved && exec "$@"'
        job = next_run().plan(STEPS, f"@{name}", f"0:echo {name} >> summary", ranks=2, nodes=2, flags=ON_DISK)
        for node in range(2):
            job.start_node(node, [], ["unshare", "--mount", "sh", "-c", mount, str(node)])
        return job

    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    early = start("a") if order == "before" else None
    assert not early or early.wait_for_output("^at a")
    stop_at(start("b"), "b")
    first = early or start("a")
    (first.folder / "a").touch()
    assert first.wait() == 0
    assert start("b").wait() == 0 and (first.folder / "summary").read_text() == "a\nb\n"


@pytest.mark.parametrize("variables", [{}, {"LOADEDMODULES": "new/1", "NEW_ROOT": "/opt/new", "MANPATH": "/opt/new/man"}], ids=["same journal", "another journal"])
def test_a_new_host_and_the_old_ones_undo_each_others_changes_in_order(next_run, variables):
    """With other variables, the new host's empty folder leads it to a journal of another name."""
    def start(*disks, env=None):
        turns = [f"{rank}:echo {rank} >> log" for rank in (2, 0, 2, 1)]
        job = next_run().plan(STEPS, *turns, "@a", *turns, "@b", ranks=3, nodes=3, flags=[*ON_DISK, "--compare-variables", "old"])
        for node, name in enumerate(disks):
            mount = f'mkdir -p -m 700 {name} saved && mount --bind {name} saved && exec "$@"'
            job.start_node(node, [], ["unshare", "--mount", "sh", "-c", mount, "host"], env=env)
        return job

    if not HAS_ROOT:
        pytest.skip("mounting needs root")
    job = start("p", "q", "r")
    save_at(job, "a")
    go_on(job, "a", to="b")
    kill_all(job)
    job = start("p", "q", "s", env=variables)
    job.wait_for_output("^at b")
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (job.folder / "log").read_text().split() == ["2", "0", "2", "1"] * 2
    assert not list(job.folder.glob(".tocsin-*"))
