"""Job scripts of several steps, and the same run under other ways of launching."""

import shutil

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
    assert "running" not in second.output


def test_a_step_does_not_pass_for_finished_once_an_earlier_one_has_run_again(site, job):
    def submit(number, flags=""):
        steps = f"mpiexec --step saved/one -n 1 true && mpiexec --step saved/two {flags} -n 1 true"
        return Batch(site, job, script=["--wrap", steps], number=number)

    submit(1).await_state("COMPLETED")
    shutil.rmtree(job.folder / "saved/one")
    stale = submit(2)
    stale.await_state("FAILED")
    assert "saved/two had finished before this job ran one" in stale.output
    shutil.rmtree(job.folder / "saved/one")
    submit(3, "--if-finished skip").await_state("COMPLETED")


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
