"""A moved rank's listings have the files that were staged on its first host. The job ends if it needs their bytes."""

import pytest
from protecting import kill_rank, needs_images, tocsin
from test_protect_own_views import PRIVATELY, lose_node_2
from test_protect_resuming import ON_DISK, go_on, needs_root, save_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import refusal_after, result_after, shell, start
from test_protect_returning_hosts import disks  # noqa: F401

pytestmark = [needs_images, needs_root]

REFUSAL = "here is not as it was on the rank's first host"


@pytest.fixture
def moved(next_run, disks):
    """Starts a job whose rank 2 takes `steps` on the spare, without the bytes of what was staged."""
    def run(on_first_host, *steps, on_spare="true"):
        shell(disks[2], f"cd own; {PRIVATELY}; {on_first_host}")
        shell(disks[3], f"cd own; {on_spare}")
        job = start(next_run(), disks, "@a", *steps, spares=1)
        lose_node_2(job)
        return job

    return run


@pytest.mark.parametrize("staging, step", [
    ("echo 1 > part.1", "for f in own/part.*; do test -f $f && cat $f; done"),
    ("mkdir in; echo 1 > in/part.1", "find own -name 'part.*' -exec cat {} +"),
    ("mkdir in; for n in $(seq 600); do echo 1 > in/part.$n; done", "mkdir -p own/in; cat own/in/*"),
    ("mkdir in; echo 1 > in/part.1", "mkdir -p own/in; touch own/new; mv own/new own/in; mv own/in own/old; cat own/old/*"),
    ("echo 1 > part.1", "for f in own/part.*; do mv $f own/taken; done; cat own/taken"),
    ("echo 1 > part.1", "mkdir own/todo; mv own/part.* own/todo; ls own/todo"),
    ("echo 1 > part.1", "echo 0 > own/input; for f in own/part.*; do mv $f own/input; done"),
    ("mkdir in; echo 1 > in/part.1", "ls -R own; mv own/in own/old; cat own/old/part.1"),
], ids=["a glob", "a walk", "a crowded folder", "a renamed folder", "a renamed file", "moved into a folder", "moved onto a file", "a listed folder"])
def test_a_guest_does_not_miss_the_inputs_that_it_finds_by_a_listing(moved, staging, step):
    assert REFUSAL in refusal_after(moved(staging, f"2:{step}; true"), "a")


@pytest.mark.parametrize("staging, step, listed", [
    ("seq 600 | split -a 4 -l 1 - part.", "set -- own/part.*; echo $#", "600"),
    ("seq 5000 | split -a 4 -l 1 - part.", "set -- own/part.*; echo $#", "5000"),
    ("mkdir $(seq 5000)", "ls own | wc -l", "5000"),
    ("seq 4080 | split -a 4 -l 1 - part.; mkdir in; seq 30 | split -l 1 - in/part.", "mkdir -p own/in; ls own/in | wc -l", "30"),
    ("seq 5000 | split -a 4 -l 1 - old.; chown nobody old.*; seq 20 | split -l 1 - part.", "touch own/new; echo own/new*", "own/new"),
    ("mkdir -m 755 in; seq 600 | split -a 4 -l 1 - in/part.; chown -R root in", "mkdir -p own/in; ls own/in | wc -l", "600"),
    ("mkdir in; seq 5000 | split -a 4 -l 1 - in/part.", "rm -r own/*; ls own | wc -l", "0"),
], ids=["hundreds", "thousands", "folders", "behind thousands", "another user's", "a prolog's", "cleared"])
def test_a_guest_lists_all_of_a_crowded_folder(moved, staging, step, listed):
    assert result_after(moved(staging, f"2:{step} > result"), "a") == [listed]


def test_a_guest_lists_a_crowded_folder_that_every_host_has(moved):
    staging = "seq 5000 | split -a 4 -l 1 - part."
    assert result_after(moved(staging, "2:ls own | wc -l > result", on_spare=staging), "a") == ["5000"]


def test_a_guest_lists_measures_and_clears_what_only_its_first_host_had(moved):
    job = moved("mkdir old; echo 1234 > old/log; ln -s old/log link",
                "2:du own && ls -lR own && find own -mindepth 1 -printf '%P:%y\\n' -type f -printf '%s\\n' | sort > result", "@b",
                "2:rm -r own/* && ls own >> result", "@c")
    go_on(job, "a", to="b")
    save_at(job, "b")
    go_on(job, "b", to="c")
    kill_rank(job, 0)
    assert result_after(job, "c") == ["5", "link:l", "old/log:f", "old:d"]


@pytest.mark.parametrize("step", ["for f in *; do mv $f $f.old; done", "mv log log.old", "link log log.old"], ids=["listed", "named", "linked"])
def test_a_guest_does_not_go_on_without_the_new_name_of_a_missing_file(moved, step):
    job = moved("echo old > log", f"2:cd own; {step}; rm -f log; echo new > log; cat * > ../result")
    assert REFUSAL in refusal_after(job, "a") and not (job.folder / "result").exists()


def test_a_guest_sets_the_mode_and_group_of_a_tree_with_missing_files(moved):
    job = moved("mkdir t; echo old > t/log; chmod 600 t/log", "2:chmod -R g+r own/t && chmod -R o+x own/t && chgrp -R $(id -g) own/t", "@b",
                "2:find own/t -type f -printf %m > result", on_spare="mkdir t")
    go_on(job, "a", to="b")
    save_at(job, "b")
    kill_rank(job, 0)
    assert result_after(job, "b") == ["641"]


def test_a_listing_does_not_excuse_another_processes_look(moved):
    job = moved("true", "2:ls own; test -f own/finished; echo $? > result", on_spare="echo old > finished")
    assert result_after(job, "a") == ["1"]


def test_a_process_finds_all_that_it_has_listed(moved):
    job = moved("echo 1 > table; touch old.err", "2:touch own/new.err; for f in own/*; do test -f $f || exit; done; cat own/*.err && stat -c %s own/table > result",
                on_spare="echo old | tee leftover table")
    assert result_after(job, "a") == ["2"]


def test_a_run_that_has_removed_a_missing_file_resumes_on_its_first_host(next_run, disks):
    def run():
        return start(next_run(), disks, "@a", "2:ls own; rm own/log", "@b", "2:touch result", flags=ON_DISK, spares=1)

    shell(disks[2], "echo old > own/log")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert result_after(run(), "b") == []


@pytest.mark.parametrize("on_spare", ["true", "echo old > own/log"], ids=["missing there", "a copy"])
def test_a_staged_file_that_a_guest_has_removed_is_not_back_on_its_first_host(next_run, disks, on_spare):
    def run():
        return start(next_run(), disks, "@a", "2:ls own; rm own/log; ! rmdir own/full", "@b", "@c",
                     "2:ls own/full > result; test -e own/log; echo $? >> result; echo new >> own/log; cat own/log >> result", flags=ON_DISK, spares=1)

    shell(disks[2], "echo old > own/log; mkdir own/full; echo kept > own/full/table")
    shell(disks[3], on_spare)
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    job = run()
    go_on(job, "b", to="c")
    kill_rank(job, 0)
    assert result_after(job, "c") == ["table", "1", "new"]


@pytest.mark.parametrize("step, is_left", [("mkdir -m 555 own/in; (echo new > own/in/log); chmod 755 own/in", True), ("mkdir own/in; echo new > own/in/log; rm own/in/log", False)],
                         ids=["failed to rewrite", "rewritten and removed"])
def test_the_first_host_loses_only_a_file_that_the_guest_has_removed(next_run, disks, step, is_left):
    def run():
        return start(next_run(), disks, "@a", f"2:({step}); true", "@b", "2:touch result", flags=ON_DISK, spares=1)

    shell(disks[2], "mkdir own/in; echo old > own/in/log")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert result_after(run(), "b") == [] and shell(disks[2], "ls own/in").split() == ["log"] * is_left


def test_a_mode_that_a_guest_has_set_holds_on_its_first_host(next_run, disks):
    def run():
        return start(next_run(), disks, "@a", "2:perl -e 'chmod 0600, q(own/t/log)'", "@b", "2:stat -c %a own/t/log > result", flags=ON_DISK, spares=1)

    shell(disks[2], "mkdir own/t; truncate -s 1M own/t/log; chmod 644 own/t/log")
    shell(disks[3], "mkdir own/t")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert result_after(run(), "b") == ["600"]


@pytest.mark.parametrize("copy", ["cp -p", "cp"])
def test_a_staged_file_that_a_guest_has_made_again_stays(next_run, disks, copy):
    def run():
        return start(next_run(), disks, "@a", f"2:rm -f own/input; {copy} input own", "@b", "2:cp own/input result", flags=ON_DISK, spares=1)

    shell(disks[2], "echo one > input; cp -p input own")
    job = run()
    lose_node_2(job)
    go_on(job, "a", to="b")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0
    job.wait()
    assert result_after(run(), "b") == ["one"]


@pytest.mark.parametrize("has_checkpoint", [True, False], ids=["from a checkpoint", "from the start"])
@pytest.mark.parametrize("on_spare", ["dt=1", "dt=2"], ids=["a copy", "other bytes"])
def test_a_guest_first_reads_an_input_that_every_host_was_given(next_run, disks, on_spare, has_checkpoint):
    shell(disks[2], "echo dt=1 > own/input")
    shell(disks[3], f"echo {on_spare} > own/input")
    job = start(next_run(), disks, "@a", "2:cat own/input > result", spares=1)
    lose_node_2(job, has_checkpoint)
    assert result_after(job, "a") == ["dt=1"] if on_spare == "dt=1" else "own/input here is on another disk" in refusal_after(job, "a")


@pytest.mark.parametrize("is_read", [False, True], ids=["measured", "read"])
def test_a_guest_appends_to_a_log_that_only_its_first_host_had(moved, is_read):
    job = moved("echo old > log", "2:echo newer >> own/log && mv own/log own/log.1", "@b", f"2:{'cat' if is_read else 'stat -c %s own/log.1 - 0>>'} own/log.1 > result")
    go_on(job, "a", to="b")
    kill_rank(job, 0)
    job.wait_for_output("^at b", 2)
    save_at(job, "b")
    kill_rank(job, 0)
    assert REFUSAL in refusal_after(job, "b") if is_read else result_after(job, "b") == ["10", "10"]
