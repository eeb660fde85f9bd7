"""The batch script and the tools act on the Slurm job that is meant, and on no other."""

from harness import processes, program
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
    job.wait_for_exit(site.launch(job, "tocsin", "checkpoint", "--stop", node=0))
    await_field(site, 3, "Restarts=1")
    site.on_login("scancel", "3")
    site.wait_until_clean()
