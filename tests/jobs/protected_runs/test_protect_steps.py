"""Job scripts of several steps, and the same run under other ways of launching."""

import os
import re
import shutil
import signal

import pytest
from harness import processes, program, tool
from harness.job import ROOT
from protected_runs.test_protect_slurm import SAVED, Batch, await_steps
from protecting import ORDINARY, needs_images

pytestmark = needs_images

MPIEXEC, STEPS = tool("mpiexec"), program("file_steps")


@pytest.fixture
def site(new_site):
    return new_site(3).start_slurm()


def submit_example(site, job, number=1):
    """Its first step deletes the results, as OpenFOAM's does."""
    for name, script in [("decomposePar", "rm -f steps.*; echo split >>ran"), ("interFoam", f"exec {ORDINARY} files"),
                         ("reconstructPar", "echo merge $(cat count) >>ran")]:
        if not (job.folder / name).exists():
            (job.folder / name).write_text(f"#!/bin/sh\n{script}\n")
            (job.folder / name).chmod(0o755)
    return Batch(site, job, f"--export=ALL,PATH={job.folder}:{MPIEXEC.parent}:/usr/bin:/bin",
                 script=[ROOT / "examples/steps.sbatch"], number=number)


def stop(site, job):
    await_steps(site, job)
    assert job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s", node=0)) == 0


def check_each_step_ran_once(job):
    assert processes.text_of(job.folder / "ran").split() == ["split", "merge", processes.text_of(job.folder / "count").strip()]


def test_the_example_goes_on_through_a_stop_and_a_preemption(site, job):
    batch = submit_example(site, job)
    stop(site, job)
    batch.start_again()
    await_steps(site, job)
    site.on_login("scontrol", "requeue", "1")
    batch.start_again()
    await_steps(site, job)
    batch.finish()
    check_each_step_ran_once(job)
    assert batch.output.count("saved/split has already finished") == 2


def test_a_new_submission_goes_on_and_can_itself_be_requeued(site, job):
    first = submit_example(site, job)
    await_steps(site, job)
    site.on_login("scancel", "1")
    first.await_state("CANCELLED")
    site.wait_until_clean()
    second = submit_example(site, job, number=2)
    stop(site, job)
    second.start_again()
    (job.folder / "stop").touch()
    second.await_state("COMPLETED")
    check_each_step_ran_once(job)
    assert second.output.count("running") == first.output.count("running") == 6  # Printed again, and only once.


def test_a_step_does_not_pass_for_finished_once_an_earlier_one_has_run_again(site, job):
    def submit(number, flags=""):
        steps = f"mpiexec --step saved/one -n 1 true && mpiexec --step saved/two {flags} -n 1 true"
        return Batch(site, job, script=["--wrap", steps], number=number)

    submit(1).await_state("COMPLETED")
    shutil.rmtree(job.folder / "saved/one")
    for number in 2, 3:
        stale = submit(number)
        stale.await_state("FAILED")
        assert "saved/two had finished before one last ran" in stale.output
    shutil.rmtree(job.folder / "saved/one")
    submit(4, "--if-finished skip").await_state("COMPLETED")


def run_steps(job, *names, batch=None):
    script = " && ".join(f"{MPIEXEC} --step saved/{name} -n 1 true" for name in names)
    (job.folder / "scontrol").write_text("#!/bin/sh\n")
    (job.folder / "scontrol").chmod(0o755)
    env = {"SLURM_JOB_ID": str(batch), "PATH": f"{job.folder}:/usr/bin:/bin"} if batch else {}
    return job.wait_for_exit(job.launch("sh", "-c", script, env=env))


@pytest.mark.parametrize("batches", [[None] * 5, [1] * 5, [1, 2, 3, 4, 5]], ids=["outside Slurm", "one allocation", "a job for each"])
def test_a_stale_step_stays_so_until_it_has_run_again(job, batches):
    batch = iter(batches)
    assert run_steps(job, "one", "two", "three", batch=next(batch)) == 0
    shutil.rmtree(job.folder / "saved/two")
    assert run_steps(job, "one", "two", batch=next(batch)) == 0  # As if it were cancelled there.
    assert run_steps(job, "one", "two", "three", batch=next(batch)) == 1 and "three had finished before two" in job.stderr
    shutil.rmtree(job.folder / "saved/three")
    for number in batch:
        assert run_steps(job, "one", "two", "three", batch=number) == 0


def test_a_step_that_is_put_in_makes_the_later_ones_stale(job):
    assert run_steps(job, "one", "three", batch=1) == run_steps(job, "one", "two", batch=2) == 0
    assert run_steps(job, "one", "two", "three", batch=3) == 1


@pytest.mark.parametrize("batch", [None, 1], ids=["outside Slurm", "one allocation"])
@pytest.mark.parametrize("names, stale", [("one new two three", "two"), ("new one two three", "one"), ("one new newer two three", "two")])
def test_so_it_does_without_a_new_batch_job(job, batch, names, stale):
    names = names.split()
    assert run_steps(job, "one", "two", "three", batch=batch) == 0
    for _ in range(2):
        assert run_steps(job, *names, batch=batch) == 1 and f"{stale} had finished before new" in job.stderr
    for name in names[names.index(stale):]:
        shutil.rmtree(job.folder / "saved" / name)
    for _ in range(2):
        assert run_steps(job, *names, batch=batch) == 0


def test_and_if_the_script_was_cancelled_after_it(job):
    assert run_steps(job, "one", "three") == run_steps(job, "one", "two") == 0
    assert run_steps(job, "one", "two", "three") == 1


def test_and_if_one_driver_runs_both_scripts_and_the_steps_are_wrapped(job):
    def script(*names):
        return "sh -ec '" + "; ".join(f"x=$(timeout 1h {MPIEXEC} --step saved/{name} -n 1 true)" for name in names) + "'"

    assert job.wait_for_exit(job.launch("sh", "-c", f"{script('one', 'three')} && ! {script('one', 'two', 'three')}")) == 0
    assert "three had finished before two" in job.stderr


@pytest.mark.parametrize("scripts", [["a b", "a b c", "a b c"], ["a b", "b a", "a b"], ["a b", "a c", "a b", "a c"]],
                         ids=["added at the end", "side by side", "two scripts"])
def test_but_no_other_step_does(job, scripts):
    for names in scripts:
        assert run_steps(job, *names.split()) == 0


def test_the_steps_of_other_jobs_in_the_same_folder_do_not(job):
    for batch, case in enumerate("abab", 1):
        assert run_steps(job, f"{case}1", f"{case}2", batch=batch) == 0


@pytest.mark.parametrize("form", [
    "{} >table 2>errors", "{} >>table 2>>errors", "{} 2>errors | tee table", 'x=$({} 2>errors); echo "$x" >table',
    "echo head >table; {} >>table 2>>errors", "{} >table 2>&1", "{} >>table 2>&1", "{{ echo head; {}; }} >table 2>errors"])
@pytest.mark.parametrize("flags", ["", "--if-finished skip"])
def test_a_step_that_is_resumed_or_skipped_leaves_all_its_output_once(job, form, flags):
    step = f"{MPIEXEC} --step saved/a {flags} -n 2 --local-nodes 2 {STEPS} '1:echo one; echo first >&2' @a '0:echo two; echo second >&2'"
    command = ["sh", "-c", form.format("""sh -c 'echo $$ >pid; exec "$@"' sh """ + step)]
    script = job.launch(*command)
    job.wait_until(lambda: "at a" in processes.text_of(job.folder / "saved/a/output/node-0.out"), "the gate")
    os.kill(int(processes.text_of(job.folder / "pid")), signal.SIGTERM)
    job.wait_for_exit(script)
    assert (job.folder / "saved/a/.tocsin-stopped").exists()
    (job.folder / "a").touch()
    for _ in "resumed", "skipped", "skipped again":
        assert job.wait_for_exit(job.launch(*command)) == 0
        table, errors = (re.findall("^(?:one|two|first|second)$", processes.text_of(job.folder / name), re.MULTILINE)
                         for name in ("table", "errors"))
        if "2>&1" in form:
            assert sorted(table[:2]) == ["first", "one"] and sorted(table[2:]) == ["second", "two"]
        else:
            assert (table, errors) == (["one", "two"], ["first", "second"])


@pytest.mark.parametrize("form", ["{{ {}; }} >table", ": >table; {{ {}; }} >>table", "{{ {}; }} >>table"])
def test_steps_that_print_the_same_to_one_file_are_told_apart(job, form):
    steps = "; ".join(f"{MPIEXEC} --step saved/{name} -n 1 printf 'same\\n\\0end'" for name in "ab")
    for _ in range(3):
        assert job.wait_for_exit(job.launch("sh", "-c", form.format(steps))) == 0
        assert (job.folder / "table").read_bytes() == b"same\n\0end" * 2


def test_so_they_are_in_a_new_log_where_their_lines_have_moved(job):
    steps = f"for step in 1 2 3 4; do {MPIEXEC} --step saved/$step -n 1 printf 'case %s\\nconverged\\n' $step >>log 2>&1; done"
    for _ in range(3):
        assert job.wait_for_exit(job.launch("sh", "-c", f"rm -f log; {steps}")) == 0
        assert processes.text_of(job.folder / "log").count("converged") == 4


def sweep(job, form, cases, text):
    runs = f"for case in {cases}; do {MPIEXEC} --step saved/$case --if-finished skip -n 1 printf '{text}' $case; done"
    job.wait_for_exit(job.launch("sh", "-c", form.format(runs)))
    return processes.text_of(job.folder / "table")


@pytest.mark.parametrize("form", ["{} >table", "rm -f table; {} >>table"])
@pytest.mark.parametrize("text", ["head\\ncase %s\\nconverged\\n", "head\\n%s"], ids=["lines", "an unfinished line"])
def test_and_where_a_new_case_has_taken_the_first_place(job, form, text):
    for cases in "2 3", "1 2 3", "1 2 3":
        assert sweep(job, form, cases, text) == "".join(text % case for case in cases.split()).replace("\\n", "\n")


@pytest.mark.parametrize("form", ["{} >table", "rm -f table; {} >>table", ": >table; {} >>table"])
@pytest.mark.parametrize("cases", ["1 2", "0 1 2"])
def test_even_if_that_prints_just_the_same(job, form, cases):
    sweep(job, form, "2", "passed\\n%.0s")
    assert sweep(job, form, cases, "passed\\n%.0s") == "passed\n" * len(cases.split())


def test_a_log_that_has_only_been_sorted_gets_nothing_again(job):
    for _ in range(2):
        assert sweep(job, "{} >>table; sort -o table table", "2", "z\\n%s\\n") == "2\nz\n"


@pytest.mark.parametrize("form", [
    "for try in 1 2; do {} >table; done", "for try in 1 2; do {} | cat >table; done", "for try in 1 2; do rm -f table; {} >>table; done",
    "for try in 1 2; do {} >>table; done", "for try in 1 2; do {}; done >table"])
@pytest.mark.parametrize("flags", ["", "--local-nodes 2", "--hosts 127.0.0.1,127.0.0.2"])
def test_a_step_that_begins_again_leaves_its_output_once(job, form, flags):
    step = f"{MPIEXEC} --step saved {flags} -n 2 sh -c '[ $TOCSIN_RANK = 1 ] || {{ echo 42; exit $(cat status); }}'"
    marked = "42\nmpiexec: rollback to the start; output from there on is repeated\n42\n"
    assert job.wait_for_exit(job.launch("sh", "-c", form.format(f"{{ echo $((2 - try)) >status; {step}; }}"))) == 0
    assert processes.text_of(job.folder / "table") == "42\n"
    assert processes.text_of(job.folder / "saved/output/node-0.out") == marked
    assert job.wait_for_exit(job.launch("sh", "-c", f"{step} >again")) == 0 and "has already finished" in job.stderr
    assert processes.text_of(job.folder / "again") == "42\n"


@pytest.mark.parametrize("flags", ["--step saved", "--protect --checkpoint-dir saved --if-finished skip"])
def test_a_step_that_is_tried_again_within_one_redirection_prints_once(job, flags):
    script = job.launch("sh", "-c", f"for try in 1 2 3; do {MPIEXEC} {flags} -n 1 printf 'one\\none\\n'; done >table")
    assert job.wait_for_exit(script) == 0 and processes.text_of(job.folder / "table") == "one\none\n"


def test_a_run_that_is_no_step_and_may_be_skipped_fills_its_emptied_file_too(job):
    for _ in range(2):
        launcher = job.launch("sh", "-c", f"{MPIEXEC} --protect --checkpoint-dir saved --if-finished skip echo result >table")
        assert job.wait_for_exit(launcher) == 0 and processes.text_of(job.folder / "table") == "result\n"


def test_a_step_whose_output_is_not_all_there_is_not_skipped_into_an_empty_file(job):
    command = [MPIEXEC, "--step", "saved/a", "--local-nodes", 2, "echo", "result"]
    assert job.wait_for_exit(job.launch(*command)) == 0
    next(job.folder.glob("saved/a/.tocsin-printed-by.1.*")).unlink()  # As with a folder on each host.
    assert job.wait_for_exit(job.launch(*command)) == 1 and "cannot be printed again" in job.stderr
    for redirection in (">log", ">>log"):
        assert job.wait_for_exit(job.launch("sh", "-c", f'"$@" {redirection}', "sh", *command)) == 1


def test_what_a_step_printed_after_its_launcher_was_lost_comes_when_it_is_skipped(new_site, job):
    site = new_site(2).start_sshd()
    step = f"exec {MPIEXEC} --hosts h0,h1 -n 2 --step saved/a {STEPS} '0:echo one' @a '1:echo two' >>table"
    launcher = site.launch(job, "sh", "-c", step)
    site.wait_until(lambda: "at a" in processes.text_of(job.folder / "table"), "the gate")
    launcher.kill()
    launcher.wait()
    (job.folder / "a").touch()
    site.wait_until_clean()
    assert job.wait_for_exit(site.launch(job, "sh", "-c", step)) == 0 and "has already finished" in job.stderr
    assert re.findall("one|two", processes.text_of(job.folder / "table")) == ["one", "two"]


def test_outside_slurm_a_step_runs_once(job):
    for _ in range(2):
        assert job.wait_for_exit(job.launch(MPIEXEC, "--step", "saved/one", "sh", "-c", "echo ran | tee -a log")) == 0
    assert processes.text_of(job.folder / "log") == processes.text_of(job.folder / "saved/one/output/node-0.out") == "ran\n"


@pytest.mark.parametrize("script", ["{} >log 2>&1; sleep 1000", "env -i {}",
                                    "/usr/bin/python3 -c 'import subprocess, sys; subprocess.call(sys.argv[1:])' {}"],
                         ids=["its failure is hidden", "no variables", "no descriptors"])
def test_a_protected_script_that_calls_mpiexec_is_refused_at_once(run, script):
    job = run("sh", "-c", script.format(f"{MPIEXEC} -n 2 {STEPS} 0:true @never"), ranks=2, flags=["--protect"])
    assert job.status == 1 and job.stderr.count("mpiexec --step saved/solve") == 1
    assert "at never" not in job.stdout + processes.text_of(job.folder / "log")


@pytest.mark.parametrize("script", [
    f"{MPIEXEC} --version && {MPIEXEC} --help && {STEPS} '0:echo ran'",
    f"{STEPS} '0:{MPIEXEC} echo ran'",
    f"{STEPS} && {MPIEXEC} echo ran",
], ids=["a question", "from the program", "after the program"])
def test_an_mpiexec_that_keeps_no_job_from_its_first_checkpoint_is_not(run, script):
    job = run("sh", "-c", script, ranks=1, flags=["--protect"])
    assert job.status == 0 and job.stdout.endswith("ran\n")


def test_nor_is_one_that_has_only_a_copy_of_a_ranks_variables(run, job):
    """As when a rank's script submits the next batch job."""
    variables = run("sh", "-c", "env | grep -E '^TOCSIN_(CHANNEL|PROTECT)='", ranks=1, flags=["--protect"]).stdout.splitlines()
    assert len(variables) == 2 and job.wait_for_exit(job.launch("env", *variables, MPIEXEC, "true")) == 0


@pytest.mark.parametrize("flags", [[], ["--protect"]], ids=str)
def test_the_second_mpi_program_of_a_script_is_told_of_the_first(run, flags):
    job = run("sh", "-c", f"{STEPS}; {STEPS}", ranks=2, flags=flags)
    assert job.status != 0 and "has already called MPI_Init" in job.stderr and "agent is gone" not in job.stderr


def start_run(job, *flags):
    return job.launch(MPIEXEC, *flags, "--protect", "--checkpoint-dir", "saved", STEPS, "0:echo one >>log", "@a", "3:echo two >>log")


def save_run(job, *flags):
    launcher = start_run(job, *flags)
    job.wait_for_output("^at a")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == SAVED
    (job.folder / "a").touch()


@pytest.mark.parametrize("first, second", [
    ("--local-nodes 4", ""), ("", "--local-nodes 3"), ("--hosts 127.0.0.1:1,127.0.0.2:3", ""),
    ("--local-nodes 4", "--local-nodes 3 --spare-nodes 1"),
])
def test_the_same_number_of_ranks_goes_on_however_it_is_launched(job, first, second):
    save_run(job, "-n", 4, *first.split())
    assert job.wait_for_exit(start_run(job, "-n", 4, *second.split())) == 0 and "resuming from checkpoint" in job.stderr
    assert processes.text_of(job.folder / "log") == "one\ntwo\n"


def test_another_number_is_told_the_right_one(job):
    save_run(job, "--local-nodes", 4)
    assert job.wait_for_exit(start_run(job)) == 1 and "give `-n 4`" in job.stderr
    assert job.wait_for_exit(start_run(job, "-n", 4)) == 0
