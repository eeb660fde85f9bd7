"""`mpiexec --requeue` in a user's own batch script, under a real Slurm."""

import shutil
import signal

import pytest
from harness import processes, tool
from protected_runs.test_protect_slurm import Batch, await_steps
from protecting import ORDINARY, check_files, needs_images

pytestmark = needs_images

COMMAND = f"{tool('mpiexec')} --protect --checkpoint-every 1s --checkpoint-dir saved --output-dir logs --outage-timeout 5s --requeue"


@pytest.fixture
def site(new_site):
    return new_site(3).start_slurm()


def submit(site, job, *flags, program=f"{ORDINARY} open_files"):
    return Batch(site, job, "--no-kill", "--no-requeue", "--open-mode=append", "--ntasks-per-node=2", *flags,
                 script=["--wrap", f"{COMMAND} {program}; status=$?; echo $status >>after; exit $status"])


def await_flush(site, job):
    site.wait_until(lambda: list(job.folder.glob("saved/version-*/committed")), "a checkpoint on disk")


def lose(site, *hosts):
    site.power_off(*hosts)
    site.on_login("scontrol", "update", "NodeName=" + ",".join(f"h{host}" for host in hosts), "State=DOWN", "Reason=silent")


def test_a_saved_run_is_requeued_and_the_rest_of_the_script_waits_for_its_end(site, job):
    batch = submit(site, job)
    await_steps(site, job)
    job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s", node=0))
    batch.start_again()
    await_steps(site, job)
    batch.finish()
    assert processes.text_of(job.folder / "after") == "0\n"


@pytest.mark.parametrize("lost", [[1, 2], [0, 1]], ids=["the batch host stays", "the batch host too"])
def test_a_run_that_has_lost_most_of_its_hosts_is_requeued(site, job, lost):
    batch = submit(site, job)
    await_flush(site, job)
    lose(site, *lost)
    batch.await_state("PENDING")


def test_a_requeued_run_whose_folder_is_lost_does_not_begin_again_over_its_results(site, job):
    batch = submit(site, job)
    await_flush(site, job)
    job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s", node=0))
    batch.await_state("PENDING")
    shutil.rmtree(job.folder / "saved")
    batch.start_again(is_brief=True)
    batch.await_state("FAILED")
    assert "has been lost or removed" in batch.output


def test_a_run_that_finishes_without_its_batch_host_is_requeued_even_with_no_variables(site, job):
    batch = submit(site, job, "--export=NONE")
    await_flush(site, job)
    lose(site, 0)
    (job.folder / "stop").touch()
    batch.await_state("PENDING")
    check_files(job, 6, int(processes.text_of(job.folder / "count")))
    assert (job.folder / "saved/.tocsin-finished").exists()


@pytest.mark.parametrize("finisher, state", [("this job", "COMPLETED"), ("an earlier job", "FAILED")])
def test_a_requeued_job_skips_only_the_steps_that_it_has_finished_itself(site, job, finisher, state):
    step = f"{COMMAND} true || exit"
    requeue_once = '[ "$SLURM_RESTART_COUNT" ] || { scontrol requeue $SLURM_JOB_ID; sleep 1000; }'
    if finisher == "an earlier job":
        Batch(site, job, script=["--wrap", step]).await_state("COMPLETED")
    steps, number = ([step, requeue_once], 1) if finisher == "this job" else ([requeue_once, step], 2)
    batch = Batch(site, job, "--requeue", "--open-mode=append", script=["--wrap", "; ".join(steps)], number=number)
    site.wait_until(lambda: "Restarts=1" in site.on_login("scontrol", "show", "job", str(number)), "the requeue")
    batch.start_again(is_brief=True)
    batch.await_state(state)
    assert "has already finished" in batch.output


@pytest.mark.parametrize("status", [1, 75, 85])
def test_the_programs_own_failure_is_final(site, job, status):
    submit(site, job, program=f"sh -c 'exit {status}'").await_state("FAILED")
    assert "Restarts=0" in site.on_login("scontrol", "show", "job", "1")


def test_a_cancelled_job_is_saved_and_not_requeued(site, job):
    batch = submit(site, job)
    await_steps(site, job)
    site.on_login("scancel", "1")
    site.wait_until_clean()
    batch.await_state("CANCELLED")


def test_nor_is_one_that_slurm_only_signals(site, job):
    batch = Batch(site, job)
    await_steps(site, job)
    site.on_login("scancel", "--signal=TERM", "--full", "1")
    batch.await_state("FAILED")
    assert "Run the same command again" in batch.output


def test_it_stops_after_three_tries_that_save_nothing(site, job):
    (job.folder / "bin").mkdir()
    (job.folder / "bin/srun").write_text("#!/bin/sh\necho 'Node failure' >&2; exit 1\n")
    (job.folder / "bin/srun").chmod(0o755)
    batch = Batch(site, job, "--open-mode=append", script=["--wrap", f"PATH=bin:$PATH {COMMAND} {ORDINARY} files"])
    for count in 1, 2, 3:
        site.wait_until(lambda: batch.output.count("is being requeued") == count, "a requeue")
        batch.start_again(is_brief=True)
    batch.await_state("FAILED")
    assert "3 tries in a row have saved nothing new" in batch.output


@pytest.mark.parametrize("age, is_requeued", [(3000, True), (0, False)], ids=["late in the job", "from the job's start"])
def test_a_serial_step_that_meets_the_time_limit_begins_again_in_a_new_allocation(job, age, is_requeued):
    """A stand-in for scontrol puts the limit seconds away, and ends the job at a requeue as Slurm does."""
    (job.folder / "scontrol").write_text(f"""#!/bin/sh
        [ $1 != requeue ] || {{ touch requeued; sleep 1; exit; }}
        now=$(date +%s)
        [ -s log ] && end=$now || end=$((now + 6))
        echo JobId=1 UserId=me JobState=RUNNING BatchFlag=1 Restarts=0 StartTime=$((now - {age})) EndTime=$end""")
    (job.folder / "scontrol").chmod(0o755)
    command = [tool("mpiexec"), "--step", "saved", "sh", "-c", "echo a >>log; until [ -e go ]; do sleep 0.1; done; echo b >>log"]
    launcher = job.launch(*command, env={"SLURM_JOB_ID": "1", "PATH": f"{job.folder}:/usr/bin:/bin"})
    job.wait_for_output("is being requeued" if is_requeued else "has had all of its time")
    job.wait_until(lambda: (job.folder / "requeued").exists() == is_requeued, "scontrol")
    launcher.send_signal(signal.SIGINT)
    job.wait_for_exit(launcher)
    (job.folder / "go").touch()
    assert job.wait_for_exit(job.launch(*command)) == 0 and processes.text_of(job.folder / "log") == "a\nb\n"
