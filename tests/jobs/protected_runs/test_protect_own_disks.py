"""What a job has on a host's own disk does not go missing unseen when its ranks move.

Files of 1025 MiB are too large for a checkpoint to carry. test_protect_carried_files.py has smaller ones."""

import contextlib
import os
import subprocess
import sys

import pytest
from harness import tool
from protecting import await_rollback, kill_rank, needs_images, tocsin
from test_protect_resuming import ON_DEMAND, ON_DISK, OWN_DISK, STEPS, go_on, needs_root, own_folder, save_at, start_hosts, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = [needs_images, needs_root]


def make_parts(count):
    return f"mkdir own/parts; seq {count} | split -a 4 -l 1 - own/parts/"


@pytest.mark.parametrize("count", [100, 8300])
def test_a_file_among_many_that_have_gone_keeps_its_host(job, count):
    start_hosts(job, f"2:echo one > own/table; truncate -s 1025M own/table; {make_parts(count)}; rm -r own/parts", "@a", "2:head -n 1 own/table > result",
                flags=ON_DEMAND, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    assert f"only copy of {job.folder}/own/table\n" in tocsin(job, "drain", 2).stderr
    (job.folder / "a").touch()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "one\n"


@pytest.mark.parametrize("count", [100, 8300])
def test_many_files_that_have_all_gone_do_not(job, count):
    start_hosts(job, f"2:{make_parts(count)}; rm -r own/parts", "@a", flags=ON_DEMAND, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    assert tocsin(job, "drain", 2).returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("newer", ["true", "echo two > own/newer"], ids=["alone", "behind one that goes"])
def test_a_job_does_not_resume_without_an_older_file_on_a_hosts_own_disk(next_run, newer):
    def start():
        return start_hosts(next_run(), f"2:echo one > own/table; truncate -s 1025M own/table; {newer}; seq 200 | split -l 1 - frame.", "@a",
                           "2:rm -f own/newer", "@b", prefix=OWN_DISK)

    job = start()
    save_at(job, "a")
    go_on(job, "a", "b")
    stop_at(job, "b")
    refused = start()
    assert refused.wait() == 1 and f"{job.folder}/own/table has gone" in refused.stderr


def test_a_file_counts_as_the_checkpoint_has_it_and_not_as_a_later_try(job):
    """The try fails only after its cut, at the socket. That does not count as lasting while its rank calls no MPI."""
    start_hosts(job, "2:echo one > own/part; truncate -s 1025M own/part", "@a", "0~", "2:head -n 1 own/part > result; rm own/part", "@b",
                flags=ON_DEMAND, prefix=OWN_DISK)
    save_at(job, "a")
    go_on(job, "a", "b")
    with subprocess.Popen([tool("tocsin"), "checkpoint", "--job", job.events("agent_start")[0]["job"]]) as asking:
        try:
            job.wait_until(lambda: "socket" in tocsin(job, "status").stdout, "a try that fails")
        finally:
            asking.kill()
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "b").touch()
    assert job.wait() == 1 and f"only copy of {job.folder}/own/part" in job.stderr


# Runs a shell command, during which no checkpoint can be taken.
WITH_A_SOCKET = f"{sys.executable} -IBc 'import os, socket, sys; held = socket.socket(); os.system(sys.argv[1])'"


@pytest.mark.parametrize("is_saved", [True, False], ids=["in the checkpoint", "made since"])
def test_a_drain_that_gets_no_checkpoint_goes_by_the_files_of_the_last(job, is_saved):
    """No other host has used the shared folder's journal, since each has a checkpoint folder of its own."""
    write = "2:echo one > own/part; truncate -s 1025M own/part"
    start_hosts(job, "2:echo one > shared", write if is_saved else "2:true", "@a", "2:true" if is_saved else write,
                f"0:{WITH_A_SOCKET} 'touch busy; until test -e idle; do sleep 0.1; done'", "2:head -n 1 own/part > result",
                flags=ON_DEMAND, own_flags=own_folder, prefix=OWN_DISK)
    save_at(job, "a")
    (job.folder / "a").touch()
    job.wait_until((job.folder / "busy").exists, "the long command")
    drain = tocsin(job, "drain", 2)
    assert f"only copy of {job.folder}/own/part" in drain.stderr if is_saved else drain.returncode == 0
    if not is_saved:
        job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "idle").touch()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "one\n"


def test_a_file_that_only_a_node_of_the_same_host_can_reach_keeps_its_ranks_on_that_host(job):
    job.plan(STEPS, "0:echo one > shared", "2:echo one > own/out", "@a", "2:cp own/out result", ranks=4, nodes=2,
             flags=[*ON_DEMAND, "--local-nodes", 2])
    for host in range(2):
        job.start_node(host, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    assert tocsin(job, "drain", 2).returncode == 0
    assert f"only copy of {job.folder}/own/out" in tocsin(job, "drain", 3).stderr
    assert tocsin(job, "drain", 0).returncode == 0
    (job.folder / "a").touch()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "one\n"


MAKE_BARE = "2:mkdir -p own/new/inner; chmod 750 own/new; ln -s inner own/new/link; mkfifo own/new/pipe; mv own/new own/scratch"
USE_BARE = "2:cd own/scratch; test -p pipe && stat -c %a . > link/mode && cp inner/mode ../../result"


def test_empty_folders_and_links_on_a_hosts_own_disk_go_with_its_ranks(job):
    """The second heir has a folder of its own on its disk, and so a journal of the same name."""
    start_hosts(job, MAKE_BARE, *(f"{rank}:mkdir own/{rank}" for rank in (1, 3, 4)), "@a", USE_BARE, count=5, flags=ON_DEMAND, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    await_rollback(job, lambda: tocsin(job, "drain", 2))
    save_at(job, "a")
    (heir,) = job.wait_until(lambda: {event["node"] for event in job.events("start") if event.get("rank") == 2} - {2}, "the heir's log")
    await_rollback(job, lambda: job.kill_nodes(heir))
    (job.folder / "a").touch()
    job.wait()
    assert sum(launcher.returncode == 0 for launcher in job.launchers) == 3 and (job.folder / "result").read_text() == "750\n"


def test_so_they_do_when_it_resumes_on_other_disks(next_run):
    def start():
        return start_hosts(next_run(), MAKE_BARE, "@a", USE_BARE, prefix=OWN_DISK)

    stop_at(start(), "a")
    job = start()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "750\n"


def test_a_rank_that_has_moved_does_not_follow_another_hosts_link(job):
    start_hosts(job, *(f"{rank}:ln -s part.{rank} own/link" for rank in range(3)), "@a", flags=ON_DEMAND, prefix=OWN_DISK)
    save_at(job, "a")
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert job.wait() == 1 and "own/link on another node's disk, and here that is something else" in job.stderr


def test_a_host_whose_link_another_has_too_is_not_drained(job):
    start_hosts(job, *(f"{rank}:ln -s part.{rank} own/link" for rank in range(3)), "@a", flags=ON_DEMAND, prefix=OWN_DISK)
    job.wait_for_output("^at a")
    assert "own/link, which is something else on another node" in tocsin(job, "drain", 2).stderr
    (job.folder / "a").touch()
    assert job.wait() == 0


@contextlib.contextmanager
def lasting_disks(folder, count):
    """Yields prefixes like OWN_DISK, which several nodes may use."""
    with contextlib.ExitStack() as stack:
        holders = [stack.enter_context(subprocess.Popen([*OWN_DISK, "sh", "-c", "echo; read _"], cwd=folder,
                                                        stdin=subprocess.PIPE, stdout=subprocess.PIPE)) for _ in range(count)]
        assert all(holder.stdout.readline() for holder in holders)
        yield [["nsenter", "--mount", f"--target={holder.pid}", "env", "-C", folder] for holder in holders]


def test_a_host_that_has_fenced_a_lost_one_does_not_pass_for_it_at_a_resume(next_run):
    """The hosts' disks outlast the first run. In the second, rank 2 gets that of host 1, which has a journal of the same name."""
    def start(*disks):
        job = next_run()
        job.plan(STEPS, "1:echo x > own/x; rm own/x", "2:echo one > own/table; truncate -s 1025M own/table", "@a", "2:cp own/table result; true",
                 ranks=3, nodes=3, flags=ON_DISK)
        for node, disk in enumerate(disks):
            job.start_node(node, [], disk)
        return job

    with lasting_disks(next_run().folder, 4) as disks:
        job = start(*disks[:3])
        save_at(job, "a")
        job.kill_nodes(2)
        assert job.wait() == 1 and "only copy of" in job.stderr
        (job.folder / "a").touch()
        refused = start(disks[0], disks[3], disks[1])
        assert refused.wait() == 1 and f"{job.folder}/own/table has gone" in refused.stderr


@pytest.mark.parametrize("resumes", [False, True], ids=["rollback", "resume"])
def test_what_somebody_has_removed_from_a_shared_disk_is_not_made_again(next_run, resumes):
    def start():
        return start_hosts(next_run(), "2:mkdir ready; ln -s ready todo", "@a")

    job = start()
    (stop_at if resumes else save_at)(job, "a")
    (job.folder / "todo").unlink()
    (job.folder / "ready").rmdir()
    if resumes:
        job = start()
    else:
        await_rollback(job, lambda: job.kill_nodes(2))
        (job.folder / "a").touch()
    assert job.wait() == 0 and not {"ready", "todo"} & set(os.listdir(job.folder))


def test_a_file_that_a_rollback_has_brought_back_keeps_its_host(job):
    start_hosts(job, "2:echo one > own/first; echo two > own/second; truncate -s 1025M own/second", "@a", "2:rm own/first", "@b",
                f"2:head -n 1 own/second > result; rm own/second; {make_parts(100)}; rm -r own/parts", "@c", flags=ON_DEMAND, prefix=OWN_DISK)
    save_at(job, "a")
    go_on(job, "a", "b")
    go_on(job, "b", "c")
    (job.folder / "b").unlink()
    kill_rank(job, 0)
    job.wait_until(lambda: job.stdout.count("at b") == 2, "the first file to go again")
    assert f"only copy of {job.folder}/own/second" in tocsin(job, "drain", 2).stderr
    (job.folder / "b").touch()
    (job.folder / "c").touch()
    assert job.wait() == 0 and (job.folder / "result").read_text() == "two\n"


NAMED_HOST = ["unshare", "--uts", "sh", "-c", 'hostname "host-$$" && exec "$@"', "host", *OWN_DISK]


def run_on_one_host(job, before, after, *flags):
    """Rank 2 joins rank 0 between the two lists of steps."""
    start_hosts(job, *before, "@a", *after, flags=[*ON_DEMAND, *flags], prefix=NAMED_HOST)
    job.wait_for_output("^at a")
    await_rollback(job, lambda: tocsin(job, "drain", 2))
    (job.folder / "a").touch()
    return job.wait()


@pytest.mark.parametrize("before, after", [
    ([], ["2:echo 2 > own/block", "0:echo 0 > own/block", "2:cp own/block result"]),
    (["0:echo 0 > own/block"], ["2:rm -f own/block; echo 2 > own/block", "0:cp own/block result"]),
    ([], ["0>own/block", "2>own/block", "2:cp own/block result"]),
    ([], ["0:echo 0 >> own/block", "2:echo 2 >> own/block", "2:cp own/block result"]),
    ([], ["0:echo 0 > own/block", "2:echo 2 > own/new; mv own/new own/block", "0:cp own/block result"]),
    ([], ["0:(flock 3; echo 0 >&3) 3<> own/block", "2:(flock 3; echo 2 >&3) 3<> own/block", "0:cp own/block result"]),
    ([], ["0:echo 0 > own/block", "2:echo 2 > own/new; mv -n own/new own/block; cp own/new result"]),
    ([], ["0:echo 0 > own/block", "2:dd if=/dev/null of=own/block conv=excl || touch result"]),
    ([], ["0:echo 0 > own/block", "2:echo 2 > own/new; link own/new own/block || touch result"]),
], ids=["the newcomer's", "the heir's", "kept open", "appended to", "renamed into place", "locked", "renamed if the name is free",
        "made if the name is free", "linked"])
def test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own(job, before, after):
    assert run_on_one_host(job, before, after) == 1
    assert f"using {job.folder}/own/block, but so does" in job.stderr and not (job.folder / "result").exists()


@pytest.mark.parametrize("is_saved", [False, True])
def test_a_rollback_forgets_who_owns_a_name_only_if_it_undoes_that(job, is_saved):
    """Rank 2 takes the name only the first time round."""
    start_hosts(job, "@a", "@b", "2:test -e again || echo 2 > own/block", "@c", "0:echo 0 > own/block; cp own/block result",
                flags=ON_DEMAND, prefix=NAMED_HOST)
    job.wait_for_output("^at a")
    await_rollback(job, lambda: tocsin(job, "drain", 2))
    go_on(job, "a", "b")
    save_at(job, "b")
    go_on(job, "b", "c")
    if is_saved:
        save_at(job, "c")
    (job.folder / "again").touch()
    kill_rank(job, 1)
    (job.folder / "c").touch()
    assert (job.wait(), f"using {job.folder}/own/block" in job.stderr) == (int(is_saved), is_saved)
    assert (job.folder / "result").exists() != is_saved


def test_ranks_of_two_hosts_do_not_share_a_name_after_a_rollback_to_the_start(job):
    start_hosts(job, "@a", *(f"{rank}>own/block" for rank in range(3)), flags=ON_DEMAND, prefix=NAMED_HOST)
    job.wait_for_output("^at a")
    job.kill_nodes(2)
    job.wait_until(lambda: job.stdout.count("at a") == 2, "the job to start again")
    (job.folder / "a").touch()
    assert job.wait() == 1 and f"using {job.folder}/own/block" in job.stderr


def test_ranks_of_two_hosts_take_turns_at_a_file_on_a_local_disk_that_both_had(job):
    turns = [f"{rank}:echo $(($(cat own/sum || echo 0) + 1)) > own/sum" for rank in (0, 2, 0, 2, 1, 2)]
    with lasting_disks(job.folder, 1) as (disk,):
        start_hosts(job, "@a", *turns, "2:cp own/sum result", flags=ON_DEMAND, prefix=[*disk, *NAMED_HOST[:-len(OWN_DISK)]])
        save_at(job, "a")
        await_rollback(job, lambda: job.kill_nodes(2))
        (job.folder / "a").touch()
        job.wait()
    assert (job.folder / "result").read_text() == "6\n"


def test_ranks_of_two_hosts_keep_files_of_their_own_on_one_disk(job):
    steps = [f"{rank}:{command.format(rank=rank)}" for command in (
        "mkdir -p own/work; echo {rank} > own/work/{rank}", "mv own/work/{rank} own/{rank}; grep -q {rank} own/{rank}",
        "echo {rank} > own/turns; grep -q {rank} own/turns; rm own/turns", "mkdir own/d{rank}; echo {rank} > own/d{rank}/f",
        "mv own/d{rank} own/e{rank}; grep -q {rank} own/e{rank}/f", "echo {rank} > shared", "cat shared") for rank in (0, 2)]
    assert run_on_one_host(job, [], steps) == 0


def test_ranks_of_two_hosts_may_share_a_name_on_the_users_word(job):
    def both(*commands):
        return [f"{rank}:{command.format(rank=rank)}" for command in commands for rank in (0, 2)]

    steps = both("echo {rank} > own/turns; grep -q {rank} own/turns", "echo {rank} >> own/log", "cat own/log",
                 "echo same > own/copy", "cat own/copy", "echo {rank} > own/new; mv own/new own/cache", "cat own/cache",
                 "(flock 3; echo {rank} >&3) 3<> own/lock", "cat own/lock", "echo {rank} > shared", "cat shared")
    assert run_on_one_host(job, [], steps, "--same-files", "own") == 0


@pytest.mark.parametrize("older", ["mkdir own/older", "echo one > own/older; truncate -s 1025M own/older"], ids=["folder", "file"])
def test_a_run_that_has_resumed_knows_what_the_last_left_on_a_hosts_own_disk(next_run, older):
    def start():
        job = next_run()
        job.plan(STEPS, f"2:{older}; {make_parts(200)}", "@a", "2:rm -r own/parts", "@b", "2:test -e own/older",
                 ranks=3, nodes=3, flags=ON_DISK)
        for node, disk in enumerate(disks):
            job.start_node(node, [], disk)
        return job

    with lasting_disks(next_run().folder, 3) as disks:
        stop_at(start(), "a")
        job = start()
        job.wait_for_output("^at b")
        drain = tocsin(job, "drain", 2)
        assert drain.returncode == 0 if "mkdir" in older else f"only copy of {job.folder}/own/older" in drain.stderr
        (job.folder / "b").touch()
        assert job.wait() == 0


def test_the_journal_on_a_hosts_own_disk_goes_with_all_its_marks_and_lists(job):
    with lasting_disks(job.folder, 3) as disks:
        job.plan(STEPS, "1:echo one > own/table", "@a", ranks=3, nodes=3, flags=ON_DISK)
        for node, disk in enumerate(disks):
            job.start_node(node, [], disk)
        save_at(job, "a")
        await_rollback(job, lambda: job.kill_nodes(2))
        (job.folder / "a").touch()
        assert job.wait() == 0 and subprocess.check_output([*disks[1], "ls", "-A", "own"]) == b"table\n"
