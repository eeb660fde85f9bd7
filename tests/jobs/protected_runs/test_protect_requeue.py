"""`mpiexec --requeue` in a user's own batch script, under a real Slurm."""

import shutil
import signal

import pytest
from harness import processes, program, tool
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


def newest_flush(job):
    return max((int(record.parent.name.split(".")[0].removeprefix("version-")) for record in job.folder.glob("saved/version-*/committed")), default=0)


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
    # The run must not go back to before its first step, since it would then end with none.
    site.wait_until(lambda: processes.text_of(job.folder / "count"), "a step")
    early = newest_flush(job)
    site.wait_until(lambda: newest_flush(job) >= early + 2, "a later checkpoint on disk")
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


HOLD = f"{program('file_steps')} @a"


def trapping_script(job, command):
    (job.folder / "job.sbatch").write_text(f"#!/bin/bash\n#SBATCH --requeue\ntrap : TERM\n{command}\necho $? >>after\n")
    return ["job.sbatch"]


@pytest.mark.parametrize("asker", ["the job", "an operator"])
def test_the_later_lines_of_a_script_that_traps_sigterm_wait_too(new_site, job, asker):
    site = new_site(3).start_slurm(settings="KillWait=8")
    batch = Batch(site, job, script=trapping_script(job, f"{COMMAND} {HOLD}"))
    await_flush(site, job)
    if asker == "the job":
        job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s", node=0))
    else:
        site.on_login("scontrol", "requeue", "1")
    batch.await_state("PENDING")
    (job.folder / "a").touch()
    batch.start_again(is_brief=True)
    batch.await_state("COMPLETED")
    assert processes.text_of(job.folder / "after") == "0\n"


@pytest.mark.parametrize("mode, state", [("CANCEL", "PREEMPTED"), ("REQUEUE", "PENDING")])
def test_slurm_decides_what_follows_a_preemption_with_a_grace_time(new_site, job, mode, state):
    site = new_site(3).start_slurm(settings=f"""KillWait=1
        PreemptType=preempt/partition_prio
        PreemptMode={mode}
        PartitionName=low Nodes=ALL PriorityTier=1 PreemptMode={mode} GraceTime=8
        PartitionName=high Nodes=ALL PriorityTier=9 PreemptMode=off""")
    batch = Batch(site, job, "-plow", "--exclusive", script=trapping_script(job, f"{COMMAND} {HOLD}"))
    await_flush(site, job)
    Batch(site, job, "-phigh", "--exclusive", script=["--wrap", "true"], number=2).await_state("COMPLETED")
    batch.await_state(state)
    assert "Run the same command again" in batch.output and "is being requeued" not in batch.output
    assert not (job.folder / "after").exists()


def test_a_job_of_local_nodes_is_a_step_and_so_is_saved_by_a_signal_to_the_steps(new_site, job):
    site = new_site(1).start_slurm()
    command = f"{tool('mpiexec')} --protect --checkpoint-dir saved --local-nodes 2 sh -c 'echo size $TOCSIN_SIZE; exec {HOLD}'"
    batch = Batch(site, job, "--nodes=1", "--ntasks=3", script=trapping_script(job, command))
    site.wait_until(lambda: "at a" in batch.output, "the gate")
    site.on_login("scancel", "--signal=TERM", "1")
    batch.await_state("COMPLETED")
    assert processes.text_of(job.folder / "after") == "85\n" and batch.output.count("size 2") == 2


def launch_with_scontrol(job, script, *command):
    """The stand-in has the line `state` about the job, and its $1 is the subcommand."""
    (job.folder / "scontrol").write_text(f"#!/bin/sh\nnow=$(date +%s)\nstate='JobId=1 UserId=me JobState=RUNNING BatchFlag=1'\n{script}\n")
    (job.folder / "scontrol").chmod(0o755)
    return job.launch(tool("mpiexec"), *command, env={"SLURM_JOB_ID": "1", "PATH": f"{job.folder}:/usr/bin:/bin"})


SERIAL = ["--step", "saved", "sh", "-c", "echo begun; sleep 1000"]


def test_a_serial_step_notices_a_limit_that_is_cut_and_asks_a_busy_controller_again(job):
    launcher = launch_with_scontrol(job, """
        [ $1 != requeue ] || { echo >>requests; [ $(wc -l <requests) = 2 ]; exit; }
        [ -e asked ] && end=$now || end=$((now + 100))
        touch asked
        echo $state Restarts=0 StartTime=$((now - 3000)) EndTime=$end""", *SERIAL)
    job.wait_until(lambda: processes.text_of(job.folder / "requests") == "\n\n", "the second request", limit=60)
    launcher.send_signal(signal.SIGINT)
    job.wait_for_exit(launcher)


def test_a_flush_that_has_not_ended_is_no_progress(job):
    first = job.launch(tool("mpiexec"), "--protect", "--checkpoint-dir", "model", *HOLD.split())
    job.wait_for_output("^at a")
    first.terminate()
    assert job.wait_for_exit(first) == 85
    name = next(job.folder.glob("model/version-*")).name
    launcher = launch_with_scontrol(job, """
        [ -e unfinished ] && end=$now || end=$((now + 20))
        echo $state Restarts=0 StartTime=$now EndTime=$end""", *SERIAL)
    job.wait_for_output("^begun")
    (job.folder / "saved" / name).mkdir(mode=0o700)
    (job.folder / "unfinished").touch()
    job.wait_for_output("has saved nothing|is being requeued")
    launcher.send_signal(signal.SIGINT)
    job.wait_for_exit(launcher)
    assert "is being requeued" not in job.stderr


def test_a_run_that_loses_its_input_with_the_batch_host_is_requeued(site, job):
    command = f"{COMMAND} {program('file_steps')} @a '0:cat >table' < <(echo first; sleep 1000)"
    batch = Batch(site, job, "--no-kill", script=trapping_script(job, command))
    await_flush(site, job)
    lose(site, 0)
    (job.folder / "a").touch()
    batch.await_state("PENDING")
