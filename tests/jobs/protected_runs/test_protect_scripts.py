"""Scripts that run again after they were changed, stopped or spoilt. test_protect_generated_scripts.py has the unchanged ones."""

import os
import shutil
import signal

import pytest
from harness import HAS_ROOT, processes, program, tool
from protected_runs.test_protect_upgrades import KEEPS_RUNTIME, RELEASE
from protecting import needs_images

pytestmark = needs_images

MPIEXEC, STEPS = tool("mpiexec"), program("file_steps")
SAVED, NOBODY = 85, 65534
GATED = "--checkpoint-every 1h --checkpoint-memory 100M --protect-ignore gates --events gates/events"
HOLD = "'0:touch gates/in' @gates/go"
needs_root = pytest.mark.skipif(not HAS_ROOT, reason="needs root")


def step(name):
    return f"{MPIEXEC} --step saved/{name}"


def start(job, script, *arguments, **env):
    (job.folder / "gates").mkdir(exist_ok=True)
    return job.launch("bash", "-c", f"{script}\nexit", "bash", *map(str, arguments), env=env)


def run(job, script, *arguments, **env):
    return job.wait_for_exit(start(job, script, *arguments, **env))


def text(job, name):
    return processes.text_of(job.folder / name)


def checkpoint(job, flags=""):
    job.wait_until((job.folder / "gates/in").exists, "the gate")
    identity = """$(grep agent_start gates/events | tail -1 | sed -E 's/.*"job":"([0-9a-f]+)".*/\\1/')"""
    assert run(job, f"{tool('tocsin')} checkpoint {flags} --job {identity}") == 0


def stop_at_gate(job, script, *arguments, **env):
    """Returns the script's status, and opens the gate."""
    shell = start(job, script, *arguments, **env)
    checkpoint(job, "--stop")
    status = job.wait_for_exit(shell)
    (job.folder / "gates/go").touch()
    return status


def crash_at_gate(job, script, **env):
    start(job, script, **env)
    checkpoint(job)
    for number in signal.SIGSTOP, signal.SIGKILL:
        processes.send(job.pids(), number)
    job.wait()
    (job.folder / "gates/go").touch()


def in_batch_job(job, number, **more):
    (job.folder / "scontrol").write_text("#!/bin/sh\n")
    (job.folder / "scontrol").chmod(0o755)
    return {"SLURM_JOB_ID": str(number), "PATH": f"{job.folder}:/usr/bin:/bin", **more}


# The verdict

def test_a_step_is_stale_once_an_earlier_one_that_fails_has_run_again(job):
    script = f"{step('solve')} sh -c \"echo $1 >field; exit 2\"; {step('report')} cp field report"
    assert run(job, script, "old") == 0
    shutil.rmtree(job.folder / "saved/solve")
    assert run(job, script, "new") == 1 and "report had finished before solve last ran" in job.stderr


def test_so_is_one_that_has_stopped(job):
    script = f"{step('mesh')} sh -c \"echo $1 >mesh\" && {step('solve')} {GATED} {STEPS} '0:mv mesh used' {HOLD}"
    assert stop_at_gate(job, script, "coarse") == SAVED
    shutil.rmtree(job.folder / "saved/mesh")
    assert run(job, script, "fine") == 1 and "solve had begun before mesh last ran" in job.stderr


def test_but_one_that_has_saved_nothing_begins_again(job):
    script = f"{step('mesh')} sh -c \"echo $1 >mesh\" && {step('solve')} grep -q fine mesh"
    assert run(job, script, "coarse") == 1
    shutil.rmtree(job.folder / "saved/mesh")
    assert run(job, script, "fine") == run(job, script, "fine") == 0


@pytest.mark.parametrize("tasks, status", [(["", ""], 1), (["1", "2"], 0)], ids=["a chain", "an array"])
def test_a_step_of_an_earlier_batch_job_counts_unless_that_is_another_task(job, tasks, status):
    def submit(number, name, task):
        return run(job, f"{step(name)} -n 1 true", **in_batch_job(job, number, SLURM_ARRAY_TASK_ID=task))

    assert submit(1, "mesh", tasks[0]) == submit(2, "solve", tasks[1]) == 0
    shutil.rmtree(job.folder / "saved/mesh")
    assert (submit(3, "mesh", tasks[0]), submit(4, "solve", tasks[1])) == (0, status)
    assert ("may be stale" in job.stderr) == bool(status)


def put_in_a_step(job, prefix, each=""):
    script = f"set -e; {each} {step('mesh')} true; [ -z \"$1\" ] || {each} {step('refine')} true; {each} {step('solve')} true; exit"
    statuses = [job.wait_for_exit(job.launch(*prefix, "bash", "-c", script, "bash", word)) for word in ("", "refine")]
    assert statuses == [0, 1] and "solve had finished before refine last ran" in job.stderr


@needs_root
def test_a_step_that_is_put_in_is_seen_if_the_script_is_a_containers_first_process(job):
    put_in_a_step(job, ["unshare", "--pid", "--fork", "--mount-proc", "setsid"])


def test_and_if_each_step_has_a_session_of_its_own(job):
    put_in_a_step(job, [], each="setsid --wait")


# Known issue (wrong): A step that is put in before a finished one does [not make that stale](journal/limits.md#a-step-in-a-batch-job-of-its-own),
# if each is a batch job of its own. Remove the later steps' folders.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_and_if_each_step_is_a_batch_job_of_its_own(job):
    names = ["mesh", "solve", "mesh", "refine", "solve"]
    assert [run(job, f"{step(name)} -n 1 true", **in_batch_job(job, number)) for number, name in enumerate(names, 1)] == [0, 0, 0, 0, 1]


@pytest.mark.parametrize("form", ["{} || {}", "{} | cat; {}"])
def test_no_later_step_runs_after_a_stop(job, form):
    script = form.format(f"{step('solve')} {GATED} {STEPS} {HOLD}", f"{step('next')} touch ran")
    assert stop_at_gate(job, script) == SAVED and "solve comes before it and has stopped" in job.stderr
    assert not (job.folder / "ran").exists()
    assert run(job, script) == 0 and (job.folder / "ran").exists() == ("||" not in form)


def test_nor_after_a_resume_that_is_refused(job):
    script = f"{step('solve')} {GATED} {STEPS} '0:cat input' {HOLD} || {step('next')} touch ran"
    assert stop_at_gate(job, f"echo 1 >input; {script}") == SAVED
    assert run(job, f"echo 22 >input; {script}") == 1 and "solve comes before it and could not go on" in job.stderr
    assert run(job, f"echo 1 >input; {script}") == 0 and not (job.folder / "ran").exists()


def test_steps_may_run_side_by_side(job):
    script = f"{step('a')} {GATED} {STEPS} {HOLD} & until [ -e gates/in ]; do sleep 0.02; done; {step('b')} touch gates/go && wait $!"
    assert [run(job, script) for _ in range(3)] == [0] * 3


def test_also_if_they_began_in_different_runs_of_the_script(job):
    first = f"{step('a')} {GATED} {STEPS} {HOLD} @gates/end"
    assert stop_at_gate(job, first) == SAVED
    assert run(job, f"{first} & until grep -q gates/end saved/a/output/*.out; do sleep 0.02; done; {step('b')} touch gates/end && wait $!") == 0
    assert run(job, f"{first} & wait $! && {step('b')} touch gates/end") == 0


def test_a_sigterm_stops_the_script_though_its_step_finishes(job):
    script = f"set -e; trap : TERM; {step('a')} --protect-ignore gates sh -c 'touch gates/in; until [ -e gates/go ]; do sleep 0.02; done'; touch ran"
    shell = start(job, script)
    job.wait_until((job.folder / "gates/in").exists, "the gate")
    processes.send(processes.children(shell.pid), signal.SIGTERM)
    job.wait_until(lambda: "ShdPnd:\t0000000000000000" in processes.read(processes.children(shell.pid)[0], "status"), "the signal")
    (job.folder / "gates/go").touch()
    assert job.wait_for_exit(shell) == SAVED and not (job.folder / "ran").exists()
    assert run(job, script) == 0 and "has already finished" in job.stderr


@needs_root
def test_another_users_folder_is_no_neighbour(job):
    assert run(job, f"{step('own')} true && {step('other')} true") == 0
    shutil.rmtree(job.folder / "saved/own")
    assert run(job, f"mv saved/other saved/theirs; {step('own')} true") == 0
    for mark in list(job.folder.glob("saved/theirs/.tocsin-step-*")):
        mark.unlink()
        os.mkfifo(mark)
    os.chown(job.folder / "saved/theirs", NOBODY, NOBODY)
    assert run(job, f"{step('own')} true") == 0 and "has already finished" in job.stderr


@pytest.mark.parametrize("before", ["", "out0.dat", "out0.dat out1.dat"])
def test_a_wildcard_that_now_matches_a_later_steps_files_is_the_same_step(job, before):
    for name in before.split():
        (job.folder / name).touch()
    script = f"set -e; {step('clear')} rm -f out*.dat; {step('solve')} {GATED} {STEPS} '0:echo 1 >out1.dat; echo 2 >out2.dat' {HOLD}"
    assert stop_at_gate(job, script) == SAVED
    assert run(job, script) == 0 and text(job, "out1.dat") == "1\n"


@pytest.mark.parametrize("words", ["in1 20", "in2 10", "in1 in2 10", "10 in1", "in1"])
def test_an_edited_argument_is_not(job, words):
    assert run(job, f"touch in1; {step('solve')} echo in1 10") == 0
    assert run(job, f"sleep 0.05; touch in2; {step('solve')} echo {words}") == 1 and "belongs to another job" in job.stderr


def test_nor_does_an_input_that_a_later_step_has_changed_make_another(job):
    (job.folder / "input").write_text("1\n")
    for _ in range(2):
        assert run(job, f"set -e; {step('read')} cat <input >seen; {step('edit')} sed -i s/1/2/ input") == 0
        assert (text(job, "seen"), text(job, "input")) == ("1\n", "2\n")


def test_a_requeued_job_starts_a_step_afresh_that_only_another_job_had_saved(job):
    script = f"{step('solve')} -n 1 {GATED} {STEPS} {HOLD}"
    assert stop_at_gate(job, script, **in_batch_job(job, 1)) == SAVED
    shutil.rmtree(job.folder / "saved")
    assert run(job, script, **in_batch_job(job, 1, SLURM_RESTART_COUNT="1")) == 1 and "--adopt-files" in job.stderr
    shutil.rmtree(job.folder / "saved")
    assert run(job, script, **in_batch_job(job, 2, SLURM_RESTART_COUNT="1")) == 0


def test_a_script_goes_on_from_its_backup(job):
    (job.folder / "work").mkdir()
    gated = f"{GATED} {STEPS} '0:echo 1 >result' {HOLD} '0:echo 2 >>result'".replace("gates", "../gates")
    script = f"cd work; {step('mesh')} seq 5 >mesh && {step('solve')} {gated}"
    assert stop_at_gate(job, script) == SAVED
    assert run(job, "cp -a work backup") == run(job, script) == 0
    assert run(job, "sleep 0.1; cd work; find . -mindepth 1 -delete; cp -a ../backup/* .; sleep 0.1; cp -a ../backup/.tocsin-* .") == 0
    assert run(job, script) == 0 and text(job, "work/result") == "1\n2\n"


@pytest.mark.skipif(not (RELEASE / "0.4.0-rc").exists(), reason="scripts/build-release has not been run")
def test_a_script_that_the_last_release_has_stopped_goes_on(job):
    script = (f"set -e; $1 --step saved/one echo one >table; $1 --step saved/two echo two >>log 2>&1; "
              f"$1 --step saved/solve {GATED} {STEPS} '0:cat table >result' {HOLD} >printed; $1 --step saved/last cp result last")
    assert stop_at_gate(job, script, RELEASE / "0.4.0-rc/bin/mpiexec", **KEEPS_RUNTIME) == SAVED
    for _ in range(2):
        assert run(job, script, MPIEXEC, **KEEPS_RUNTIME) == 0
        assert [text(job, name) for name in ("table", "log", "printed", "last")] == ["one\n", "two\n", "at gates/go\n", "one\n"]
    shutil.rmtree(job.folder / "saved/one")
    assert run(job, script, MPIEXEC) == 1 and "two had finished before one last ran" in text(job, "log")


@pytest.mark.skipif(not (RELEASE / "0.4.0-rc").exists(), reason="scripts/build-release has not been run")
def test_a_step_that_the_last_release_has_finished_under_a_lock_is_skipped(job):
    script = "( flock 200; $1 --step saved/one sh -c 'echo 1 >>table' ) 200>lock"
    assert run(job, script, RELEASE / "0.4.0-rc/bin/mpiexec") == run(job, script, MPIEXEC) == 0 and text(job, "table") == "1\n"


# Output

@pytest.mark.parametrize("form", ["{} >table", "{} | cat >table", "{} 2>&1 | cat >table", "{{ {}; }} >table 2>&1"])
def test_a_skip_prints_the_lines_of_several_nodes_in_the_order_that_they_first_had(job, form):
    script = form.format(f"{step('solve')} -n 4 --local-nodes 4 sh -c 'for n in $(seq 300); do echo $TOCSIN_RANK $n; done'")
    assert run(job, script) == 0
    first = text(job, "table")
    assert run(job, script) == 0 and text(job, "table") == first and first.count("\n") == 1200


def print_after_new_step(job, first):
    script = f": >table; [ -z \"$1\" ] || {MPIEXEC} --step new/step printf $1 >>table; {step('old')} printf 2 >>table"
    assert run(job, script, "") == run(job, script, first) == 0 and text(job, "table") == first + "2"


def test_a_line_without_an_end_is_not_taken_for_part_of_another(job):
    print_after_new_step(job, "12")


# Known issue (loss): A skipped run does [not print its output again](journal/limits.md#the-same-bytes-from-another-command) to a file that was emptied and is
# appended to, if a new command that is no step in the same parent folder has put the very same bytes in their place.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_nor_for_the_same_from_another_parent_folder(job):
    print_after_new_step(job, "2")


@pytest.mark.parametrize("form", ["{} >table", "echo head >table; {} >>table", "{} >table 2>&1", "{} >>table"])
@pytest.mark.parametrize("flags", ["", "--requeue"])
def test_a_run_that_is_no_step_prints_again_what_its_file_has_lost(job, form, flags):
    script = form.format(f"{MPIEXEC} --protect --checkpoint-dir saved {flags} {GATED} {STEPS} '0:echo 1' {HOLD} '0:echo 2'")
    assert stop_at_gate(job, script) == SAVED
    for status in 0, 1:  # The second time, it has already finished.
        assert run(job, script) == status
        assert [line for line in text(job, "table").splitlines() if line.isdigit()] == ["1", "2"]


@pytest.mark.parametrize("flags", ["--step", "--protect --checkpoint-dir"])
def test_a_resume_that_is_refused_for_a_purged_record_keeps_the_earlier_output(job, flags):
    script = f"{MPIEXEC} {flags} saved {GATED} {STEPS} '0:echo 1' {HOLD} '0:echo 2' >table"
    assert stop_at_gate(job, script) == SAVED
    record, = job.folder.glob("saved/version-*/commit*")
    record.rename(job.folder / "gates/record")
    status = run(job, script)
    if status != 0:
        (job.folder / "gates/record").rename(record)
        assert "committed" in job.stderr and run(job, script) == 0
    assert [line for line in text(job, "table").splitlines() if line.isdigit()] == ["1", "2"]


@pytest.mark.parametrize("opening", ["exec {fd}>table", "fd=3; : >table; exec 3<>table", "fd=3; exec 3<>table", "fd=25; exec 25>table",
                                     "fd=200; : >table; exec 200>>table"])
def test_a_skip_fills_a_file_on_another_descriptor(job, opening):
    for _ in range(3):
        assert run(job, f"{opening}; {step('solve')} bash -c \"echo 42 >&$fd\"") == 0 and text(job, "table") == "42\n"


def test_it_fills_it_as_the_file_that_the_step_has_put_in_its_place(job):
    for _ in range(3):
        assert run(job, f"{step('solve')} bash -c 'echo 1 >&3; sed -i s/1/2/ table' 3>table") == 0 and text(job, "table") == "2\n"


def test_a_file_that_it_has_rewritten_is_refused_if_the_script_now_begins_that_otherwise(job):
    script = f"echo $1 >table; {step('solve')} bash -c 'echo 1 >&3; sed -i s/^/x/ table' 3>>table"
    assert [run(job, script, header) for header in "aab"] == [0, 0, 1] and text(job, "table") == "b\n"
    assert "/table is neither as the run in" in job.stderr


def test_a_skip_leaves_the_users_edit_of_a_locked_table(job):
    script = f"exec 200>>table; flock 200; {step('solve')} sh -c 'echo 1 >>table'"
    assert run(job, script) == run(job, f"echo edited >table; {script}") == 0 and text(job, "table") == "edited\n"


def test_a_lock_is_no_output(job):
    script = f"( flock 9; echo $$ >&9; {step('a')} sh -c ': >lock' ) 9>lock && ( flock 9; {step('b')} true ) 9>lock.$$"
    assert run(job, script) == run(job, script) == 0


def test_nor_is_the_scripts_log_that_of_a_step_which_prints_elsewhere(job):
    script = f"exec >log 2>&1; b() {{ {step('b')} sh -c 'echo note >>log'; }}; echo $$; {step('a')} echo 1 && b >table 2>&1"
    assert run(job, script) == run(job, script) == 0


def test_a_skip_leaves_a_file_that_the_step_has_updated_in_place(job):
    script = f"{step('solve')} bash -c 'echo 42 >&3' 3<>table"
    assert run(job, script) == run(job, f"echo edited >table; {script}") == 0 and text(job, "table") == "edited\n"


def test_nor_does_it_fill_that_with_what_it_held_at_a_stop(job):
    script = f"{step('solve')} {GATED} {STEPS} '0:echo 1 >&3' {HOLD} '0:echo 2 >&3' 3<>table"
    assert stop_at_gate(job, script) == SAVED
    assert run(job, script) == 0 and text(job, "table") == "1\n2\n"
    assert run(job, f"rm table; {script}") == 1 and "has no copy of what it wrote" in job.stderr


def on_small_disk(size, script):
    return f"mkdir -p disk; exec unshare --mount bash -c \"mount -t tmpfs -o size={size},mode=700,uid=$UID none disk; {script}\""


@needs_root
@pytest.mark.parametrize("flags", ["--step", "--requeue --protect --checkpoint-dir"])
def test_a_finished_run_is_not_made_again_by_a_requeue_on_other_disks(job, flags):
    def allocate(number, restarts):
        script = on_small_disk("1g", f"{MPIEXEC} {flags} disk/saved -n 1 sh -c 'echo {number} >>table'")
        return run(job, script, **in_batch_job(job, number, SLURM_RESTART_COUNT=str(restarts), PATH=f"{job.folder}:{os.environ['PATH']}"))

    assert [allocate(1, 0), allocate(1, 2), allocate(2, 1)] == [0, 1, 0] and text(job, "table") == "1\n2\n"
    assert "has finished before this batch job was requeued" in job.stderr
    mark, = job.folder.glob(".tocsin-finished.1.*")
    mark.unlink()
    assert allocate(1, 3) == 0 and text(job, "table") == "1\n2\n1\n"


@needs_root
@pytest.mark.parametrize("redirection", [">", ">>"])
def test_a_step_whose_table_has_no_room_fails_and_is_mended_by_its_skip(job, redirection):
    solve = f"{step('solve')} seq 100000 104999 {redirection}disk/table"
    script = f"{solve} || {step('fallback')} touch ran; mount -o remount,size=1m disk; {solve} && seq 100000 104999 | cmp - disk/table"
    assert run(job, on_small_disk("16k", script)) == 0
    assert "No space left" in job.stderr and "solve comes before it and could not go on" in job.stderr and not (job.folder / "ran").exists()


@needs_root
@pytest.mark.parametrize("flags", ["--step disk/saved", "--protect --checkpoint-dir disk/saved --if-finished skip"])
def test_a_checkpoint_folder_that_is_full_for_a_while_costs_no_output(job, flags):
    fill = "until [ -e gates/in ]; do sleep 0.02; done; cat /dev/zero >disk/filler; touch gates/go; until [ -e gates/out ]; do sleep 0.02; done"
    solve = f"{MPIEXEC} {flags} {GATED} {STEPS} {HOLD} '0:seq 5000; sleep 0.3; touch gates/out' @gates/end >table"
    assert run(job, on_small_disk("64m", f"({fill}; rm disk/filler; touch gates/end) & {solve} && {solve}")) == 0
    assert text(job, "table").split() == ["at", "gates/go", *map(str, range(1, 5001)), "at", "gates/end"]


def test_a_step_runs_in_a_user_namespace(job):
    if run(job, "unshare --user --map-current-user true") != 0:
        pytest.skip("user namespaces are turned off")
    for _ in range(2):
        assert run(job, f"unshare --user --map-current-user {step('one')} echo hi >log") == 0 and text(job, "log") == "hi\n"


@pytest.mark.parametrize("redirection", [">", ">>"])
def test_rows_that_a_host_could_not_send_are_in_the_table_when_the_step_succeeds(new_site, job, redirection):
    site = new_site(2).start_sshd()
    (job.folder / "gates").mkdir()
    rows = f"{STEPS} '1:echo one' {HOLD} '1:echo two' '0:echo three'"
    launcher = site.launch(job, "sh", "-c", f"{step('a')} --hosts h0,h1 -n 2 {GATED} {rows} {redirection}table; exit")
    site.wait_until(lambda: "one" in text(job, "table") and "at gates" in text(job, "table"), "the gate")
    link, = (pid for pid in site.pids(site.login) if processes.read(pid, "comm") == "ssh\n" and "\0h1\0" in processes.read(pid, "cmdline"))
    processes.strike(link, signal.SIGKILL)
    (job.folder / "gates/go").touch()
    assert job.wait_for_exit(launcher) == 0 and sorted(text(job, "table").splitlines()) == ["at gates/go", "one", "three", "two"]


@pytest.mark.parametrize("flags", ["--step", "--protect --requeue --checkpoint-dir"])
def test_with_a_folder_on_each_host_all_hosts_lines_are_printed_again(new_site, job, flags):
    site = new_site(2).start_sshd(own_folder=job.folder / "own")
    (job.folder / "gates").mkdir()
    script = f"{MPIEXEC} {flags} own/a --if-finished skip --hosts h0,h1 -n 2 {GATED} {STEPS} '1:echo one' {HOLD} '1:echo two' >table; exit"
    launcher = site.launch(job, "sh", "-c", script)
    site.wait_until(lambda: "at gates" in text(job, "table"), "the gate")
    processes.send(processes.children(launcher.pid), signal.SIGTERM)
    assert job.wait_for_exit(launcher) == SAVED
    (job.folder / "gates/go").touch()
    assert job.wait_for_exit(site.launch(job, "sh", "-c", script)) == 0
    assert sorted(text(job, "table").splitlines()) == ["at gates/go", "one", "two"]


def test_a_table_that_a_skip_has_refilled_is_released(job):
    for _ in range(2):
        assert run(job, f"{step('solve')} seq 9 >table && {tool('tocsin')} await --finished table") == 0


# Files that a skip puts back

def test_a_file_that_somebody_else_has_changed_too_is_not_overwritten(job):
    script = f"set -e; {step('fill')} echo 1 >input; echo $1 >>input; {step('edit')} sed -i s/1/2/ input"
    assert run(job, script, "a") == run(job, script, "a") == 0 and text(job, "input") == "2\na\n"
    assert run(job, script, "b") == 1 and "/input is not as the step in" in job.stderr and text(job, "input") == "1\nb\n"


# Known issue (refuses): A step that has changed an earlier step's `>file`, or writes to `3>file`, resumes after a stop but not after a crash of
# its whole job, since the script empties that file. The refusal names it.
@pytest.mark.parametrize("goes_on", [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue"))], ids=["or is refused", "and goes on"])
def test_a_step_that_has_crashed_keeps_its_edit_of_an_earlier_steps_output(job, goes_on):
    script = f"set -e; {step('fill')} echo 1 >input; {step('solve')} {GATED} {STEPS} '0:sed -i s/1/2/ input' {HOLD}"
    crash_at_gate(job, script)
    is_right = run(job, script) == 0 and text(job, "input") == "2\n"
    assert is_right or (not goes_on and "/input is not as the step in" in job.stderr)


def test_a_temporary_file_that_a_step_has_removed_before_a_crash_stays_away(job):
    for name in "work", "tmp":
        (job.folder / name).mkdir()
    gated = f"{GATED} {STEPS} '0:rm $TMPDIR/t' {HOLD}".replace("gates", "../gates")
    script = f"set -e; export TMPDIR=$PWD/tmp; cd work; {step('make')} touch $TMPDIR/t; {step('use')} {gated}"
    crash_at_gate(job, script)
    assert run(job, script) == 0 and not (job.folder / "tmp/t").exists()


# Known issue (refuses): A step cannot resume after a crash of its whole job if it has removed an earlier step's file in `$TMPDIR` since its
# checkpoint, and that folder has not been cleaned.
@pytest.mark.parametrize("goes_on", [False, pytest.param(True, marks=pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue"))], ids=["or is refused", "and goes on"])
def test_but_one_that_it_has_removed_since_its_checkpoint_is_there_for_it(job, goes_on):
    for name in "work", "tmp":
        (job.folder / name).mkdir()
    gated = f"{GATED} {STEPS} {HOLD} '0:mv $TMPDIR/t result' '0:touch gates/moved' @gates/end".replace("gates", "../gates")
    script = f"set -e; export TMPDIR=$PWD/tmp; cd work; {step('make')} sh -c 'echo 1 >$TMPDIR/t'; {step('use')} {gated}"
    start(job, script)
    checkpoint(job)
    (job.folder / "gates/go").touch()
    job.wait_until((job.folder / "gates/moved").exists, "the removal")
    for number in signal.SIGSTOP, signal.SIGKILL:
        processes.send(job.pids(), number)
    job.wait()
    (job.folder / "gates/end").touch()
    is_right = run(job, script) == 0 and text(job, "work/result") == "1\n" and not (job.folder / "tmp/t").exists()
    assert is_right or (not goes_on and "somebody else has changed" in job.stderr and text(job, "tmp/t") == "1\n")


def test_a_temporary_folder_that_a_step_has_renamed_comes_back_with_its_files(job):
    make, move = "'mkdir -p $TMPDIR/new/d; echo 1 >$TMPDIR/new/d/f'", "'mv $TMPDIR/new $TMPDIR/ready'"
    script = f"set -e; rm -rf tmp; mkdir -p tmp work; export TMPDIR=$PWD/tmp; cd work; {step('a')} sh -c {make}; {step('b')} sh -c {move}"
    for _ in range(2):
        assert run(job, script) == 0 and text(job, "tmp/ready/d/f") == "1\n" and not (job.folder / "tmp/new").exists()


def test_a_temporary_folder_that_a_step_has_removed_stays_away_on_every_host(new_site, job):
    site = new_site(2).start_sshd(own_folder=job.folder / "tmp")
    (job.folder / "work").mkdir()
    hosts = "--hosts h0,h1 -n 2"
    steps = f"{step('make')} {hosts} sh -c 'mkdir $TMPDIR/d; echo 1 >$TMPDIR/d/f'; {step('use')} {hosts} sh -c 'rm -r $TMPDIR/d'"
    check = f"{MPIEXEC} {hosts} sh -c 'test ! -e $TMPDIR/d'"
    for _ in range(2):
        assert job.wait_for_exit(site.launch(job, "sh", "-ec", f"export TMPDIR=$PWD/tmp; cd work; {steps}; {check}")) == 0


def test_each_host_gets_back_its_own_temporary_files(new_site, job):
    site = new_site(2).start_sshd(own_folder=job.folder / "tmp")
    (job.folder / "work").mkdir()
    hosts = "--hosts h0,h1 -n 2"
    make = f"{step('make')} {hosts} sh -c 'mkdir $TMPDIR/d; echo $TOCSIN_RANK >$TMPDIR/d/f'"
    clean = f"{MPIEXEC} {hosts} sh -c 'rm -r $TMPDIR/d'"
    use = f"{step('use')} {hosts} sh -c 'cp $TMPDIR/d/f result.$TOCSIN_RANK'"
    assert job.wait_for_exit(site.launch(job, "sh", "-ec", f"export TMPDIR=$PWD/tmp; cd work; {make}; {clean}; {make}; {use}")) == 0
    assert [text(job, f"work/result.{rank}") for rank in range(2)] == ["0\n", "1\n"]
