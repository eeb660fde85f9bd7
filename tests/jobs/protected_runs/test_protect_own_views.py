"""A rank sees a host's own disk as it would have without a move, or else the job ends."""

import pytest
from protecting import kill_nodes, kill_rank, needs_images, tocsin
from test_protect_resuming import ON_DISK, go_on, kill_all, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import all_kinds, bring_back, drain, refusal_after, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]

EVERY_RANK = range(3)
PRIVATELY = "umask 077"  # No checkpoint holds the bytes of a staged file that only its owner can read.


def lose_node_2(job, has_checkpoint=True):
    save_at(job, "a") if has_checkpoint else job.wait_for_output("^at a")
    kill_nodes(job, 2)


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
@pytest.mark.parametrize("on_spare", [2, 3], ids=["the same", "another"])
def test_a_guest_follows_a_staged_link_for_the_first_time(next_run, disks, on_spare, has_checkpoint):
    shell(disks[2], "for n in 2 3; do mkdir data.$n; echo $n > data.$n/table; done; ln -s ../data.2 own/data")
    shell(disks[3], f"ln -s ../data.{on_spare} own/data")
    job = start(next_run(), disks, "@a", "2:cat own/data/table > result", spares=1)
    lose_node_2(job, has_checkpoint)
    assert result_after(job, "a") == ["2"] if on_spare == 2 else "own/data here is another link" in refusal_after(job, "a")


@pytest.mark.parametrize("on_first_host, on_spare, look, answer", [
    ("echo 42 > own/table", "true", "cat own/table", None),
    ("echo 42 > own/table", "true", "test -f own/table; echo $?", "0"),
    ("mkdir own/in; echo 42 > own/in/table", "true", "cat own/in/table", None),
    ("echo 42 > own/table", "echo 4242 > own/table", "stat -c %s own/table", "3"),
    ("true", "echo 42 > own/table", "test -f own/table; echo $?", "1"),
    ("echo 42 > own/table", "true", "cat <> own/table", None),
    ("mkdir own/table; echo 42 > own/table/part", "true", "test -d own/table; echo $?", "0"),
], ids=["opened", "tested", "in a folder", "of another size", "only on the spare", "opened or made", "a folder"])
def test_a_guest_is_not_misled_about_a_staged_file_that_it_has_never_opened(next_run, disks, on_first_host, on_spare, look, answer):
    shell(disks[2], f"{PRIVATELY}; {on_first_host}")
    shell(disks[3], on_spare)
    job = start(next_run(), disks, "@a", f"2:({look}) > result; true", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == [answer] if answer else "table here is not as it was on the rank's first host" in refusal_after(job, "a")


@pytest.mark.parametrize("host", [2, 3], ids=["on its first host", "on the spare"])
def test_a_guest_replaces_and_removes_what_an_earlier_job_has_left(next_run, disks, host):
    shell(disks[host], "echo new > new; mkdir own/work; for name in a b c work/d; do echo old > own/$name; done")
    job = start(next_run(), disks, "@a", "2:cp new own/a && rm -rf own/b own/work && cp new own/t && mv own/t own/c && ls -lR own",
                "2:cat own/a own/c > result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["new", "new"]


def test_a_guest_may_list_and_measure_what_was_staged_otherwise(next_run, disks):
    shell(disks[2], "echo short > own/log")
    shell(disks[3], "echo longer > own/log; echo old > own/part.9")
    job = start(next_run(), disks, "@a", "2:du own && ls -l own && ls own > result", spares=1)
    lose_node_2(job)
    assert result_after(job, "a") == ["log"]


@pytest.mark.parametrize("count", [600, 5000])
def test_a_guest_keeps_a_folder_that_its_crowded_first_host_may_have_had(next_run, disks, count):
    shell(disks[2], f"cd own; mkdir case; touch $(seq {count})")
    job = start(next_run(), disks[:3], *(f"{rank}:mkdir -p own/case" for rank in EVERY_RANK), "@a", "2:cd own/case && touch ../../result")
    lose_node_2(job)
    assert result_after(job, "a") == []


def test_each_node_of_a_host_removes_a_staged_folder_for_itself(next_run, disks):
    for disk in disks:
        shell(disk, "mkdir own/case")
    job = start(next_run(), disks[:3], "@a", "0:rmdir own/case", "@b", "2:touch own/case/2", "0:ls own > result; mkdir own/case", "2:ls own/case >> result")
    lose_node_2(job)
    go_on(job, "a", to="b")
    save_at(job, "b")
    kill_rank(job, 0)
    assert result_after(job, "b") == ["2"]


def test_nothing_is_moved_into_a_folder_that_only_another_node_has(next_run, disks):
    job = start(next_run(), disks[:3], "0:mkdir own/case", "@a", "2:mkdir own/new; mv own/new own/case",
                *(f"{rank}:find own -mindepth 1 >> result" for rank in (0, 2)))
    lose_node_2(job)
    assert result_after(job, "a") == ["own/case", "own/case"]


@pytest.mark.parametrize("new_name", ["done.{}", "done"], ids=["to a name of its own", "to one name"])
def test_nodes_that_share_a_host_each_rename_a_folder_of_one_name(next_run, disks, new_name):
    def each(step):
        return (f"{rank}:{step.replace('{}', str(rank))}" for rank in EVERY_RANK)

    job = start(next_run(), disks[:3], *each("mkdir -p own/s/in; chmod 750 own/s; echo {} > own/s/in/{}; touch own/f{}"), "@a",
                *each(f"mv own/f{{}} own/s && mv own/s own/{new_name}"), "@b", "@c",
                *each(f"(find own -mindepth 1 | sort; stat -c %a own/{new_name}; cat own/*/in/*) >> result"))
    lose_node_2(job)
    go_on(job, "a", to="b")
    kill_rank(job, 0)
    go_on(job, "b", to="c")
    bring_back(job, 2, disks[3])
    expected = [f"own/{new_name}{rest}" for rest in ("", "/f{}", "/in", "/in/{}")] + ["750", "{}"]
    assert result_after(job, "c") == [word.replace("{}", str(rank)) for rank in EVERY_RANK for word in expected]


def test_a_process_goes_with_the_shared_folder_that_it_renames(next_run, disks):
    job = start(next_run(), disks[:3], *(f"{rank}:mkdir own/s" for rank in EVERY_RANK), "@a", "2:cd own/s && mv ../s ../done && touch 2", "@b",
                "0:touch own/s/0", *(f"{rank}:find own -mindepth 1 >> result" for rank in (0, 2)))
    lose_node_2(job)
    go_on(job, "a", to="b")
    save_at(job, "b")
    kill_rank(job, 0)
    assert result_after(job, "b") == ["own/s", "own/s/0", "own/done", "own/done/2"]


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
def test_nodes_that_share_a_host_see_only_their_own_entries(next_run, disks, has_checkpoint):
    look = "(find own -mindepth 1 | wc -l; for n in 0 1 2; do test -e own/parts/$n/inner/file && echo $n; done) >> result; true"
    job = start(next_run(), disks[:3], *(f"{rank}:{all_kinds(f'parts/{rank}')}" for rank in EVERY_RANK), "@a",
                *(f"{rank}:{look}" for rank in EVERY_RANK))
    lose_node_2(job, has_checkpoint)
    assert result_after(job, "a") == ["6", "0", "6", "1", "6", "2"]


def test_nodes_that_share_a_host_each_make_and_remove_a_folder_of_one_name(next_run, disks):
    job = start(next_run(), disks[:3], "@a", *(f"{rank}:mkdir own/work && echo {rank} > own/work/{rank}" for rank in EVERY_RANK), "@b",
                *(f"{rank}:cat own/work/* >> result && rm -r own/work && test ! -e own/work" for rank in EVERY_RANK), "@c")
    lose_node_2(job)
    go_on(job, "a", to="b")
    save_at(job, "b")
    go_on(job, "b", to="c")
    kill_rank(job, 0)
    assert result_after(job, "c") == ["0", "1", "2"] and shell(disks[0], "ls own") == ""


def test_a_guest_leaves_behind_a_folder_that_its_heir_had_looked_for_first(next_run, disks):
    job = start(next_run(), disks[:3], "@a", *(f"{rank}:test -d own/work || mkdir own/work" for rank in (2, 1, 0)), "@b",
                *(f"{rank}:ls own >> result" for rank in EVERY_RANK))
    lose_node_2(job)
    go_on(job, "a", to="b")
    bring_back(job, 2, disks[3])
    assert result_after(job, "b") == ["work"] * 3


def test_a_host_that_resumes_as_a_spare_keeps_nothing_of_the_job(next_run, disks):
    def run():
        return start(next_run(), disks, f"2:{all_kinds('work')}", "@a", "2:cp own/work/inner/file result", flags=ON_DISK, spares=1)

    job = run()
    job.wait_for_output("^at a")
    drain(job, 2)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert result_after(run(), "a") == ["one"] and shell(disks[3], "ls own") == ""


def test_a_resume_makes_the_files_again_in_a_nested_folder_that_a_prolog_has_made(next_run, disks):
    def run():
        shell(disks[2], "find own -mindepth 1 -delete; mkdir -p own/user/job")
        return start(next_run(), disks[:3], "2:echo one > own/user/job/out", "@a", "2:cp own/user/job/out result", flags=ON_DISK)

    stop_at(run(), "a")
    assert result_after(run()) == ["one"]


@pytest.mark.parametrize("scratch, nodes", [("own/tmp", 1), ("tmp", 1), ("tmp", 2)], ids=["on a disk of its own", "beside the working folder", "of two nodes"])
def test_a_job_on_one_host_does_not_go_on_without_what_was_cleaned_from_its_tmpdir(next_run, disks, scratch, nodes):
    def run():
        job = next_run()
        shell(disks[0], f"rm -rf {scratch}; mkdir {scratch}")
        return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/{scratch}"]] * nodes, "0:echo one > $TMPDIR/part.1", "@a",
                     "0:echo two > $TMPDIR/part.2; cat $TMPDIR/part.* > result", flags=ON_DISK)

    stop_at(run(), "a")
    assert result_after(run()) == ["one", "two"] if nodes == 1 else "tmp/part.1 has gone" in refusal_after(run(), "a")


def run_with_scratch_beside(next_run, disks, *steps):
    job = next_run()
    return start(job, [[*disks[0], "env", f"TMPDIR={job.folder}/tmp"]], *(step if step[0] == "@" else f"0:cd $TMPDIR; {step}" for step in steps), flags=ON_DISK)


def crash_and_clean(job, disks):
    save_at(job, "a")
    job.wait_until(lambda: any(event["state"] == "on_disk" for event in job.events("checkpoint")), "the checkpoint to reach the disk")
    go_on(job, "a", to="b")
    kill_all(job)
    shell(disks[0], "rm -rf tmp; mkdir tmp")
    (job.folder / "b").touch()


@pytest.mark.parametrize("later", [
    "echo two > d/f", "echo two >> d/f", "echo two > d/g; mv d/g d/f", "rm d/f", "rm -r d", "mv d e; echo two >> e/f", "mv d e; rm e/f",
    "echo two >> d/f; mv d/f ../out", "echo two >> d/f; mv d ../out", "mkdir d/e; mv d/f d/e; chmod 600 d/e/f", "ln d/f ../out; echo two >> d/f",
])
def test_a_resume_makes_cleaned_scratch_again_though_its_undo_records_are_left(next_run, disks, later):
    """$TMPDIR is on the working folder's file system, so the cleaning does not reach the records."""
    look = "find . ../out -mindepth 1 -printf '%p,%m,%T@\\n' 2>/dev/null; test -e ../out; echo $?; cat d/f"
    steps = [f"mkdir -m 750 d; echo one > d/f; ({look}) > ../before", "@a", f"({look}) > ../result; {later}", "@b"]
    shell(disks[0], "mkdir tmp")
    crash_and_clean(job := run_with_scratch_beside(next_run, disks, *steps), disks)
    assert result_after(run_with_scratch_beside(next_run, disks, *steps)) == (job.folder / "before").read_text().split()


@pytest.mark.parametrize("earlier, later", [("echo one > ../f", "mv ../f f; touch g"), ("echo one > f; ln f ../g", "echo two >> f")],
                         ids=["moved there", "linked to a result"])
def test_but_it_does_not_go_on_without_a_file_of_which_the_checkpoint_has_no_copy(next_run, disks, earlier, later):
    steps = [earlier, "@a", later, "@b"]
    shell(disks[0], "mkdir tmp")
    crash_and_clean(run_with_scratch_beside(next_run, disks, *steps), disks)
    job = run_with_scratch_beside(next_run, disks, *steps)
    assert job.wait() == 1 and "tmp/f" in job.stderr and "has gone" in job.stderr
