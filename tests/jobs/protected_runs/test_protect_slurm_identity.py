"""The batch script and the tools act on the job that is meant, and on no other."""

import signal

from harness import processes, program, tool
from harness.job import ROOT
from protecting import needs_images

pytestmark = needs_images

SCRIPT = ROOT / "examples/protect.sbatch"
STEPS = program("file_steps")


def submit(site, job, *words, inherited=""):
    assert job.wait_for_exit(site.launch(job, "env", *inherited.split(), "sbatch", "-N1", "--ntasks-per-node=1", *words)) == 0


def await_field(site, number, field):
    site.wait_until(lambda: field in site.on_login("scontrol", "show", "job", str(number)), field)


def await_gate(site, job, name):
    site.wait_until(lambda: "at a" in processes.text_of(job.folder / f"slurm-{name}.out"), "the gate")


def test_a_job_is_not_taken_for_the_one_that_submitted_it(new_site, job):
    site = new_site(1).start_slurm()
    inherited = "SLURM_ARRAY_JOB_ID=90 SLURM_ARRAY_TASK_ID=7 SLURM_RESTART_COUNT=1 SLURM_JOB_ID_HET_GROUP_0=90 SLURM_JOB_NODELIST_HET_GROUP_0=h9"
    for number, state in (1, "COMPLETED"), (2, "FAILED"):
        submit(site, job, SCRIPT, STEPS, inherited=inherited)
        await_field(site, number, f"JobState={state}")
    submit(site, job, SCRIPT, STEPS, "@a", inherited=inherited)
    await_gate(site, job, 3)
    job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s", node=0))
    await_field(site, 3, "Restarts=1")
    site.on_login("scancel", "3")
    site.wait_until_clean()


def test_a_task_of_an_array_is_named_as_squeue_shows_it(new_site, job):
    site = new_site(2).start_slurm()
    submit(site, job, "--array=0-1", "--output=slurm-%a.out", "--wrap", f"mpiexec --protect --checkpoint-dir saved$SLURM_ARRAY_TASK_ID {STEPS} @a")
    for task in 0, 1:
        await_gate(site, job, task)
    statuses = [job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--timeout", "60s", "--job", name)) for name in ("1", "1_0", "1_1")]
    assert statuses == [1, 0, 0] and "is an array" in job.stderr
    (job.folder / "a").touch()
    site.wait_until_clean()


def test_of_two_jobs_with_one_key_and_a_host_in_common_neither_is_guessed(new_site, job):
    site = new_site(3).start_sshd()
    (job.folder / "shared.key").touch(0o600)
    (job.folder / "shared.key").write_text("k" * 32)
    for count, hosts in enumerate(["h0,h1", "h1,h2"], 1):
        site.launch(job, "mpiexec", "--hosts", hosts, "--key-file", "shared.key", STEPS, "@a")
        job.wait_for_output("^at a", count=count)
    assert job.wait_for_exit(site.launch(job, "tocsin", "status", "--timeout", "60s", "--hosts", "h1,h2", "--key-file", "shared.key")) == 1
    assert "choose one with --job" in job.stderr
    (job.folder / "a").touch()
    assert [job.wait_for_exit(launcher) for launcher in job.launchers[:2]] == [0, 0]


def test_output_that_was_lost_before_a_stop_fails_the_runs_end(new_site, job):
    site = new_site(2).start_sshd()
    command = "mpiexec", "--hosts", "h0,h1", "--protect", "--checkpoint-dir", "saved", STEPS, "@a"
    launcher = site.launch(job, *command)
    job.wait_for_output("^at a")
    processes.send([max(pid for pid in processes.family(launcher.pid) if processes.read(pid, "comm").strip() == "ssh")], 9)
    job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", "--timeout", "60s"))
    assert job.wait_for_exit(launcher) == 85
    site.wait_until_clean()
    (job.folder / "a").touch()
    assert job.wait_for_exit(site.launch(job, *command)) == 1 and "before one of its stops" in job.stderr


def test_a_job_that_has_lost_a_node_is_reached_from_the_login_node(new_site, job):
    site = new_site(3).start_slurm()
    submit(site, job, "-N3", "--no-kill", "--wrap", f"mpiexec --protect --spare-nodes 1 {STEPS} @a")
    await_gate(site, job, 1)
    processes.send([pid for pid in site.pids(1) if processes.read(pid, "comm") == "tocsin-agent\n"], signal.SIGKILL)
    site.wait_until(lambda: "h1" not in site.on_login("squeue", "--steps", "--noheader", "--format=%N"), "that node's step to end")
    assert job.wait_for_exit(site.launch(job, "tocsin", "status", "--timeout", "60s", "--job", "1")) == 0
    (job.folder / "a").touch()
    site.wait_until_clean()


def test_a_number_is_not_taken_for_tocsins_id_while_slurm_is_silent(job):
    (job.folder / "squeue").symlink_to("/bin/false")
    assert job.wait_for_exit(job.launch(tool("tocsin"), "checkpoint", "--stop", "--job", "1", env={"PATH": f"{job.folder}:/usr/bin"})) == 1
    assert "Slurm does not say" in job.stderr
