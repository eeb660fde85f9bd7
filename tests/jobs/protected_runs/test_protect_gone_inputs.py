"""A job never silently does work again without a file that was there at the checkpoint, and that it has used since."""

import ctypes
import os
import signal
import subprocess

import pytest
from protecting import kill_rank, needs_images, pid_of
from test_protect_resuming import ON_DEMAND, ON_DISK, STEPS, go_on, kill_all, needs_root, save_at, stop_at
from test_protect_resuming import disk, next_run  # noqa: F401

pytestmark = needs_images


def start(job, *steps):
    job.start_nodes(STEPS, *steps, ranks=2, nodes=3, flags=[*ON_DEMAND, "--spare-nodes", 1])
    save_at(job, "a")


@pytest.mark.parametrize("loses_node", [False, True], ids=["rank", "node"])
def test_a_result_is_not_made_anew_from_fewer_files(job, loses_node):
    start(job, "0:echo 1 > day1; echo 2 > day2", "@a", "1:cat day? > month", "@b")
    go_on(job, "a", to="b")
    (job.folder / "day1").rename(job.folder / "archived")
    job.kill_nodes(1) if loses_node else os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launchers[0]) == 1
    assert f"somebody else has removed {job.folder}/day1" in job.stderr and (job.folder / "month").read_text() == "1\n2\n"


def test_nor_if_its_reader_has_seen_another_node_add_to_it(job):
    start(job, "0:echo 1 > day1", "1:cat day1", "0:echo 2 >> day1", "@a", "1:cat day? > month || true", "@b")
    go_on(job, "a", to="b")
    (job.folder / "day1").unlink()
    os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launchers[0]) == 1 and (job.folder / "month").read_text() == "1\n2\n"


class ResultChanged(Exception):
    pass


# Known issue (wrong): If you take away a file that the job has seen since its checkpoint, but not read, a restore makes a result
# such as a list of files anew without it, with status 0. The job says so and keeps the earlier result, unless it saw the file only by
# `stat` and has no `--checkpoint-dir`.
@pytest.mark.parametrize("use, resumes", [
    ("cat day?", True),
    pytest.param("echo day?", False, marks=pytest.mark.xfail(raises=ResultChanged, strict=True, reason="a known issue")),
], ids=["read", "listed"])
def test_nor_after_a_resume_or_if_it_has_only_listed_them(next_run, use, resumes):
    def run():
        return next_run().start(STEPS, "0:echo 1 > day1; echo 2 > day2", "@a", f"0:{use} > month", "@b", flags=ON_DISK)

    job = run()
    save_at(job, "a")
    go_on(job, "a", to="b")
    result = (job.folder / "month").read_text()
    (job.folder / "day1").unlink()
    if resumes:
        kill_all(job)
        job = run()
    else:
        kill_rank(job, 0)
    (job.folder / "b").touch()
    if job.wait() == 0 and (job.folder / "month").read_text() != result:
        raise ResultChanged()
    assert f"{REMOVAL} {job.folder}/day1 since the job read it" in job.stderr


@pytest.mark.parametrize("step, day", [
    ("1:mkdir work; ln out/day? work; cat work/day? > month; rm -r work", "out/day1"),
    ("1:chmod a-w out/day?; cat out/day? > month", "out/day1"),
    ("1:ls out > month; mv out done", "done/day1"),
], ids=["linked", "chmod", "listed"])
def test_nor_if_the_job_has_given_them_other_names_or_modes(run, step, day):
    job = reach_b(run(step))
    result = (job.folder / "month").read_text()
    (job.folder / day).unlink()
    os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait() in (0, 1) and REMOVAL in job.stderr
    assert result in [(job.folder / "month").read_text(), *kept_results(job)]


def test_a_file_that_came_and_went_since_the_checkpoint_is_not_missed(job):
    start(job, "@a", "1:cat orders > seen || true", "@b")
    (job.folder / "orders").write_text("report\n")
    go_on(job, "a", to="b")
    (job.folder / "orders").unlink()
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0


def test_nor_is_one_that_the_job_has_removed_itself(job):
    start(job, "0:echo 1 > day1", "@a", "1:cat day1 > month", "0:rm day1", "@b")
    go_on(job, "a", to="b")
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0 and (job.folder / "month").read_text() == "1\n"


DAYS = "0:mkdir out; echo 1 > out/day1; echo 2 > out/day2"
REMOVAL = "somebody else has removed"
WAIT_BEFORE = 1  # SYNC_FILE_RANGE_WAIT_BEFORE


@pytest.fixture
def run(next_run):
    """Starts or resumes a job of two nodes. Node 0 writes the days, and `step` runs between the gates a and b."""
    return lambda step, *flags, days=DAYS: next_run().start(STEPS, days, "@a", step, "@b", ranks=2, nodes=2, flags=[*ON_DISK, *flags])


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder, check=True)


def reach_b(job):
    save_at(job, "a")
    go_on(job, "a", to="b")
    return job


def kept_results(job):
    return [path.read_text() for path in job.folder.glob("tocsin-kept-*/month.earlier-*")]


@pytest.mark.parametrize("step, away, back", [
    ("0:cat out/day? > month", "gzip out/day1", "gunzip out/day1"),
    ("1:cat out/day? > month", "mv out/day1 .", "mv day1 out"),
    ("1:cat out/day? > month", "mv out archive", "mv archive out"),
    ("1:python3 -c \"import glob; print(*[open(p).read() for p in sorted(glob.glob('out/*'))], sep='', end='')\" > month",
     "mv out/day1 .", "mv day1 out"),
], ids=["gzip", "another-node", "folder", "python"])
@pytest.mark.parametrize("ending", ["crash", "refused-rollback"])
def test_a_resume_is_refused_until_what_the_job_had_read_is_back(run, step, away, back, ending):
    job = reach_b(run(step))
    shell(job, away)
    if ending == "crash":
        kill_all(job)
    else:
        os.kill(pid_of(job, 1), signal.SIGKILL)
        assert job.wait() == 1
    (job.folder / "b").touch()
    for _ in range(2):
        refused = run(step)
        assert refused.wait() == 1 and f"{REMOVAL} {job.folder}/out/day1" in refused.stderr
        assert (job.folder / "month").read_text() == "1\n2\n"
    shell(job, back)
    assert run(step).wait() == 0 and (job.folder / "month").read_text() == "1\n2\n" and not kept_results(job)


def test_a_call_of_the_jobs_that_has_failed_explains_no_absence(run):
    kill_all(job := reach_b(run(step := "1:cat out/day? > month; rmdir out/day1 || true")))
    shell(job, "rm out/day1; touch b")
    assert (job := run(step)).wait() == 1 and f"{REMOVAL} {job.folder}/out/day1" in job.stderr


def test_or_until_the_user_says_that_it_may_do_without(run):
    job = reach_b(run(step := "1:cat out/day? > month"))
    kill_all(job)
    shell(job, "rm out/day1; touch b")
    assert run(step, "--same-files", "out/day1").wait() == 0 and (job.folder / "month").read_text() == "2\n"


def test_a_stop_leaves_no_work_to_do_again(run):
    job = reach_b(run(step := "1:cat out/day? > month"))
    stop_at(job, "b")
    shell(job, "rm out/day1")
    job = run(step)
    assert job.wait() == 0 and (job.folder / "month").read_text() == "1\n2\n" and REMOVAL not in job.stderr


@pytest.mark.parametrize("step, meanwhile", [
    ("1:cat out/day2 > month", "rm out/day1"),
    ("1:cat out/day? > month; rm out/day1", "true"),
    ("1:mv out old; cat old/day? > month", "true"),
    ("1:echo 3 > out/day3; cat out/day3 > month", "rm out/day3"),
], ids=["unused", "removed-by-job", "renamed-by-job", "newer"])
def test_a_resume_misses_no_other_file(run, step, meanwhile):
    job = reach_b(run(step))
    result = (job.folder / "month").read_text()
    kill_all(job)
    shell(job, f"{meanwhile}; touch b")
    job = run(step)
    assert job.wait() == 0 and (job.folder / "month").read_text() == result and REMOVAL not in job.stderr


def after_fault(job, fault, resume):
    """Returns the job that does the work again, once it has succeeded."""
    if fault == "resume":
        kill_all(job)
        job = resume()
    else:
        kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() == 0
    return job


@pytest.mark.parametrize("step, day", [
    ("1:cat out/day? > month; mv out done", "done/day1"),
    ("1:mv out done; cat done/day? > month", "done/day1"),
    ("1:mv out work; cat work/day? > month; mv work out", "out/day1"),
    ("1:cat out/day? > month; mkdir year; mv out year/may; mv year done", "done/may/day1"),
    ("1:cat out/day? > month; mv out done; mkdir out; echo 3 > out/day1", "done/day1"),
], ids=["after", "before", "and-back", "twice", "name-used-again"])
@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_a_file_is_missed_in_a_folder_that_the_job_has_renamed(run, step, day, fault):
    job = reach_b(run(step))
    shell(job, f"mv {day} archived")
    if fault == "resume":
        kill_all(job)
        job = run(step)
    else:
        os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait() == 1 and f"{REMOVAL} {job.folder}/{day}" in job.stderr and (job.folder / "month").read_text() == "1\n2\n"
    shell(job, f"mv archived {day}")
    assert run(step).wait() == 0 and (job.folder / "month").read_text() == "1\n2\n"


@pytest.mark.parametrize("taken", ["done", "done/may"])
@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_and_so_it_is_if_its_folder_has_gone_with_it(run, taken, fault):
    step, days = "1:cat year/may/day? > month || true; mv year done", f"{DAYS}; mkdir year; mv out year/may"
    job = reach_b(run(step, days=days))
    shell(job, f"mv {taken} archived")
    if fault == "resume":
        kill_all(job)
        job = run(step, days=days)
    else:
        os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    assert job.wait() == 1 and (job.folder / "month").read_text() == "1\n2\n"


@pytest.mark.parametrize("then", [
    "mv out done",
    "mv out done; rm -r done",
    "mv out done; mv done/day1 .",
    "rm out/day1; mv out done",
    "mv out done; mkdir out; mv out empty",
    "mv out done; mkdir done/more; mv done/day1 done/more/first",
])
@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_but_not_for_what_the_job_has_done_there_itself(run, then, fault):
    job = reach_b(run(step := f"1:cat out/day? > month; {then}"))
    job = after_fault(job, fault, lambda: run(step))
    assert REMOVAL not in job.stderr and (job.folder / "month").read_text() == "1\n2\n"


@pytest.mark.parametrize("step, day", [
    ("1:cat out/day? > month; mv out done", "done/day1"),
    ("1:cat out/day? > month; ln out/day1 fort.10", "out/day1"),
    ("1:chmod u+x out/day1; cat out/day? > month", "out/day1"),
], ids=["renamed-folder", "linked", "chmod"])
def test_the_jobs_own_rename_link_or_mode_excuses_no_edit(run, step, day):
    job = reach_b(run(step))
    shell(job, f"echo 7 > {day}")
    os.kill(pid_of(job, 1), signal.SIGKILL)
    assert job.wait() == 1 and f"somebody else has changed {job.folder}/{day}" in job.stderr
    assert (job.folder / "month").read_text() == "1\n2\n"


@pytest.mark.parametrize("step", [
    "1:ln -s out year; cat year/day? > month; rm year",
    "1:mkdir run; ln -s ../out run/year; (cd run/year; cat day?) > month; rm -r run",
    "1:cat out/day? > month; chmod 644 out",
], ids=["removed-link", "removed-folder-of-link", "closed-folder"])
def test_a_way_that_the_job_has_itself_closed_is_nobody_elses_doing(run, step):
    job = after_fault(reach_b(run(step)), "rollback", None)
    shell(job, "chmod 755 out")
    assert "somebody else" not in job.stderr and (job.folder / "month").read_text() == "1\n2\n"


@pytest.mark.parametrize("checkpoint_count", [0, 3])
def test_a_file_that_goes_after_the_rollback_is_missed_too(run, checkpoint_count):
    job = reach_b(run("1:cat out/day? > month"))
    shell(job, "rm a")
    kill_rank(job, 1)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    for _ in range(checkpoint_count):
        save_at(job, "a")
    shell(job, "rm out/day1; touch a b")
    assert job.wait() == 0 and job.stderr.count(f"{REMOVAL} {job.folder}/out/day1") == 1 and kept_results(job) == ["1\n2\n"]


def test_a_stat_is_noted_after_a_rollback_too(next_run):
    job = next_run().start(STEPS, DAYS, "@a", "1:echo 3 > out/day2", "@b", "@c", "1:stat -c %n out/day1 > month || true", "@d", ranks=2, flags=ON_DISK)
    kill_rank(reach_b(job), 1)
    job.wait_for_output("^at b", count=2)
    go_on(job, "b", to="c")
    go_on(job, "c", to="d")
    shell(job, "rm out/day1")
    kill_rank(job, 1)
    shell(job, "touch d")
    assert job.wait() == 0 and kept_results(job) == ["out/day1\n"]


def test_results_are_held_only_until_the_job_has_read_their_inputs_again(run):
    def held():
        return list(job.folder.glob(".tocsin-undo-*/earlier/month*"))

    job = reach_b(run("1:cat out/day? > month; date +%N >> month"))
    kill_rank(job, 1)
    job.wait_for_output("^at b", count=2)
    assert held()
    for _ in range(3):  # Each lets go of what only the one before it had needed.
        save_at(job, "b")
    job.wait_until(lambda: not held(), "the results to be let go")
    shell(job, "rm out/day1; touch b")
    assert job.wait() == 0 and REMOVAL not in job.stderr and not list(job.folder.glob("tocsin-kept-*"))


@pytest.mark.parametrize("look", [
    "echo out/day?",
    "python3 -c \"import os; print(sorted(os.listdir('out')))\"",
    "python3 -c \"import os; print(os.path.exists('out/day1'))\"",
    "stat -c %s out/day1 || echo none",
], ids=["glob", "listdir", "exists", "stat"])
@pytest.mark.parametrize("fault, away", [("rollback", "rm out/day1"), ("resume", "rm out/day1"), ("resume", "mv out archive; mkdir out")])
def test_a_result_from_names_that_have_gone_is_kept(run, look, fault, away):
    job = reach_b(run(step := f"1:({look}) > month"))
    result = (job.folder / "month").read_text()
    shell(job, away)
    job = after_fault(job, fault, lambda: run(step))
    assert job.stderr.count(f"{REMOVAL} {job.folder}/out/day1, which the job had seen") == 1
    assert kept_results(job) == [result] and "month.earlier-" in job.stderr


@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_so_is_one_from_a_file_that_looks_new_for_its_mode(run, fault):
    save_at(job := run(step := "1:cat out/day1 out/day2 > month || true"), "a")
    shell(job, "chmod a-w out/day1")
    go_on(job, "a", to="b")
    shell(job, "rm -f out/day1")
    if fault == "resume":
        kill_all(job)
        job = run(step)
    else:
        os.kill(pid_of(job, 1), signal.SIGKILL)
    (job.folder / "b").touch()
    job.wait()  # The kernel's clock is coarse, so the ctime may yet pass for older. Then the restore is refused.
    assert "1\n2\n" in [(job.folder / "month").read_text(), *kept_results(job)]


def test_the_name_is_given_after_a_refusal_for_another_file(run):
    job = reach_b(run(step := "1:echo out/day? > month; cat out/day1 >> month"))
    shell(job, "mv out/day1 .")
    os.kill(pid_of(job, 1), signal.SIGKILL)
    assert job.wait() == 1
    shell(job, "mv day1 out; rm out/day2; touch b")
    assert (job := run(step)).wait() == 0 and f"{REMOVAL} {job.folder}/out/day2" in job.stderr
    assert kept_results(job) == ["out/day1 out/day2\n1\n"]


def test_so_it_is_if_the_node_that_has_listed_them_is_lost(job):
    start(job, DAYS, "@a", "1:echo out/day? > month", "@b")
    go_on(job, "a", to="b")
    shell(job, "rm out/day1")
    job.kill_nodes(1)
    job.wait_until(lambda: REMOVAL in job.stderr, "the rollback")
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launchers[0]) == 0 and kept_results(job) == ["out/day1 out/day2\n"]


@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_a_job_that_lists_its_results_at_each_step_loses_nothing_to_an_archiver(run, fault):
    job = reach_b(run(step := "1:for day in 3 4 5; do ls -l out > /dev/null; echo $day > out/day$day; done"))
    shell(job, "rm out/day1")
    job = after_fault(job, fault, lambda: run(step))
    assert sorted(os.listdir(job.folder / "out")) == ["day2", "day3", "day4", "day5"] and not list(job.folder.glob("tocsin-kept-*"))


@pytest.mark.parametrize("fault", ["rollback", "resume"])
def test_nothing_is_kept_for_names_that_the_job_has_itself_removed(run, fault):
    job = reach_b(run(step := "1:ls out > month; date +%N >> month; rm out/day1"))
    job = after_fault(job, fault, lambda: run(step))
    assert REMOVAL not in job.stderr and not list(job.folder.glob("tocsin-kept-*"))


def test_nor_for_a_name_that_it_has_given_to_two_files_in_turn(next_run):
    """The undo leaves only the first of them, in another folder. The job removes that one again before its next checkpoint."""
    job = next_run().start(STEPS, "0:mkdir out; echo 1 > first", "@a", "0:date +%N > month; mv first out/today; rm out/today", "@b",
                           "0:echo 2 > out/today; ls out; cat out/today", "@c", flags=ON_DISK)
    go_on(reach_b(job), "b", to="c")
    arrivals = job.stdout.count("at b")
    (job.folder / "b").unlink()
    kill_rank(job, 0)
    job.wait_until(lambda: job.stdout.count("at b") > arrivals, "the rerun")
    save_at(job, "b")
    for gate in "bc":
        (job.folder / gate).touch()
    assert job.wait() == 0 and REMOVAL not in job.stderr and not list(job.folder.glob("tocsin-kept-*"))


def test_nor_for_a_folder_that_it_has_sought_while_a_rollback_hid_it(next_run):
    def run():
        return next_run().start(STEPS, "@a", "0:date +%N > month; ! cat new", "@b", "0:mkdir new", "@c", flags=ON_DISK)

    job = reach_b(run())
    go_on(job, "b", to="c")
    arrivals = job.stdout.count("at b")
    shell(job, "rm a b")
    kill_rank(job, 0)
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")
    save_at(job, "a")
    shell(job, "touch a")
    job.wait_until(lambda: job.stdout.count("at b") > arrivals, "the rerun")
    kill_all(job)
    shell(job, "touch b c")
    job = run()
    assert job.wait() == 0 and "somebody else" not in job.stderr and not list(job.folder.glob("tocsin-kept-*"))


class ScratchKept(Exception):
    pass


# Known issue (other): If you take away a file that the job has listed since its checkpoint, a restore leaves the job's scratch files of
# that moment in `tocsin-kept-*`, though no result differs.
@pytest.mark.parametrize("removal, later", [
    ("rm scratch", "true"),
    pytest.param("true", "rm scratch", marks=pytest.mark.xfail(raises=ScratchKept, strict=True, reason="a known issue")),
], ids=["removed-before", "removed-after"])
def test_a_scratch_file_is_no_result(next_run, removal, later):
    job = reach_b(next_run().start(STEPS, DAYS, "@a", "1:ls out > /dev/null; echo 3 > new; mv new scratch; cp scratch month",
                                   f"0:{removal}", "@b", f"1:{later}", ranks=2, nodes=2, flags=ON_DISK))
    shell(job, "rm out/day1")
    after_fault(job, "rollback", None)
    assert REMOVAL in job.stderr and (job.folder / "month").read_text() == "3\n"
    if list(job.folder.glob("tocsin-kept-*")):
        raise ScratchKept()


@pytest.mark.parametrize("sought, status", [("out/day3.gz", 0), ("out/day3.in", 1), ("out/day4.gz", 1)])
def test_a_compressed_result_is_no_input_that_the_job_had_missed(run, sought, status):
    """OpenFOAM looks for NAME.gz before it writes NAME."""
    job = reach_b(run(step := f"1:test -e {sought} || echo 3 > out/day3"))
    stop_at(job, "b")
    shell(job, f"gzip < out/day3 > {sought}; rm out/day3")
    job = run(step)
    assert job.wait() == status and (f"has added {job.folder}/{sought}" in job.stderr) == bool(status)


@needs_root
def test_a_read_is_on_record_after_a_loss_of_power(next_run, disk):
    def run():
        return next_run().start(STEPS, DAYS, f"@{gates}/a", "0:cat out/day? > month; sync month", f"@{gates}/b", under=disk.enter(gates),
                                flags=[*ON_DEMAND, "--wdir", disk.folder / "work", "--checkpoint-dir", gates / "saved"])

    gates, work = next_run().folder, disk.view / "work"
    work.mkdir()
    save_at(job := run(), f"{gates}/a")
    go_on(job, f"{gates}/a", to=f"{gates}/b")
    for log in work.glob(".tocsin-undo-*/reads.*/*"):
        with open(log) as file:  # This waits for the writes that have begun, and begins none.
            assert ctypes.CDLL(None).sync_file_range(file.fileno(), ctypes.c_long(0), ctypes.c_long(0), WAIT_BEFORE) == 0
    subprocess.run(["sh", "-ec", "rm out/day1; sync out"], cwd=work, check=True)
    disk.cut_power(job.pids())
    job.close()
    (gates / "b").touch()
    refused = run()
    assert refused.wait() == 1 and REMOVAL in refused.stderr and (work / "month").read_text() == "1\n2\n"


def test_another_jvms_counters_are_no_input(run, next_run):
    """Each JVM opens every other's file of counters as it starts."""
    shell(next_run(), "mkdir hsperfdata_user; echo 1 > hsperfdata_user/4711")
    stop_at(job := reach_b(run(step := "1:cat hsperfdata_user/*")), "b")
    shell(job, "echo 2 > hsperfdata_user/4711")
    assert run(step).wait() == 0


@pytest.mark.parametrize("is_saved", [False, True], ids=["made-after", "made-before"])
def test_a_path_that_the_jobs_own_folder_has_made_valid_is_no_addition(run, next_run, is_saved):
    shell(next_run(), "echo 1 > defaults")
    days, step = "0:cat out/../defaults; " + "mkdir out; " * is_saved + "true", "0:mkdir -p out; echo 2 > out/field"
    kill_all(job := reach_b(run(step, days=days)))
    shell(job, "touch b")
    assert run(step, days=days).wait() == 0
