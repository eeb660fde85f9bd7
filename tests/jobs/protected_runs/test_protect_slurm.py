"""A protected job goes on from one Slurm allocation, or one ssh launch, to the next."""

import re
import signal
import time

import pytest
from harness import processes, tool
from harness.job import ROOT
from protecting import ORDINARY, check_files, needs_images

pytestmark = needs_images

SAVED = 85


def steps_written(job):
    return len(processes.text_of(job.folder / "steps.0").split())


def await_steps(site, job):
    before = steps_written(job)
    site.wait_until(lambda: steps_written(job) > before + 10, "more steps")


def check_one_unbroken_run(job, output, ranks):
    assert len(re.findall("^running", output, re.MULTILINE)) == ranks, output
    check_files(job, ranks, int(re.search(r"finished rank=0 steps=(\d+)", output)[1]))


class Batch:
    """The batch script that we give to users."""

    def __init__(self, site, job, *flags, script=(ROOT / "examples/protect.sbatch", ORDINARY, "files"), number=1):
        self._site, self._job, self._number = site, job, number
        assert job.wait_for_exit(site.launch(job, "sbatch", "--nodes=3", *flags, *script)) == 0

    @property
    def output(self):
        return processes.text_of(self._job.folder / f"slurm-{self._number}.out")

    def await_state(self, state):
        self._site.wait_until(
            lambda: f"JobState={state} " in self._site.on_login("scontrol", "show", "job", str(self._number)), f"state {state}")

    def start_again(self, is_brief=False):
        """Slurm would wait two minutes, for the old allocation's credentials to expire."""
        self.await_state("PENDING")
        time.sleep(2)  # It refuses a credential from the very second in which it revoked the last.
        self._site.on_login("scontrol", "update", f"JobId={self._number}", "StartTime=now")
        if not is_brief:
            self.await_state("RUNNING")

    def finish(self):
        (self._job.folder / "stop").touch()
        self.await_state("COMPLETED")
        self._site.wait_until_clean()
        check_one_unbroken_run(self._job, self.output, 6)


@pytest.fixture
def site(new_site, full):
    if not full:
        pytest.skip("Slurm's shortest time limit is a minute, and it kills a preempted job by the clock: pass --full")
    return new_site(3).start_slurm()


def test_a_preempted_job_is_saved_and_goes_on(site, job):
    batch = Batch(site, job)
    await_steps(site, job)
    site.on_login("scontrol", "requeue", "1")  # Preemption does the same.
    batch.start_again()
    assert "Run the same command again" in batch.output
    await_steps(site, job)
    batch.finish()


@pytest.mark.parametrize("flags", [[], ["--signal=TERM"], ["--signal=TERM", "--full"]], ids=str)
def test_scancel_saves_the_job(site, job, flags):
    batch = Batch(site, job)
    await_steps(site, job)
    site.on_login("scancel", *flags, "1")
    site.wait_until_clean()
    assert "Run the same command again" in batch.output


def test_a_job_stops_before_its_time_limit_and_requeues_itself(site, job):
    batch = Batch(site, job, "--time=1")
    for stops in (1, 2):
        site.wait_until(lambda: batch.output.count("its time limit is near") >= stops, "the time limit")
        batch.start_again()
        await_steps(site, job)
    batch.finish()


def test_a_job_is_requeued_without_its_batch_host(site, job):
    batch = Batch(site, job, "--time=1")
    await_steps(site, job)
    site.power_off(0)
    site.on_login("scontrol", "update", "NodeName=h0", "State=DOWN", "Reason=silent")
    batch.await_state("PENDING")


def test_a_job_that_finishes_without_its_batch_host_gives_up_its_nodes(site, job):
    batch = Batch(site, job, "--time=60")
    await_steps(site, job)
    site.power_off(0)
    site.on_login("scontrol", "update", "NodeName=h0", "State=DOWN", "Reason=silent")
    (job.folder / "stop").touch()
    batch.await_state("PENDING")
    assert list(job.folder.glob("checkpoints-*/.tocsin-finished"))


def test_sigterm_to_an_ssh_launcher_saves_the_job_for_other_hosts(new_site, job):
    site = new_site(4).start_sshd()

    def launch(hosts):
        return site.launch(job, "mpiexec", "--hosts", hosts, "-n", 4, "--protect", "--checkpoint-dir", "saved",
                           ORDINARY, "files")

    launcher = launch("h0,h1")
    await_steps(site, job)
    launcher.send_signal(signal.SIGTERM)
    assert job.wait_for_exit(launcher) == SAVED
    site.wait_until_clean()

    launcher = launch("h2,h3")
    await_steps(site, job)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == 0
    check_one_unbroken_run(job, job.stdout, 4)


def test_status_finds_the_job_by_slurms_id_from_the_login_node(new_site, job):
    site = new_site(3).start_slurm()
    batch = Batch(site, job)
    await_steps(site, job)
    command = site.launch(job, tool("tocsin"), "status", "--job", "1")
    assert job.wait_for_exit(command) == 0 and "6 ranks on 3 nodes" in command.output.read_text()
    batch.finish()
