"""Plain `mpiexec` inside sbatch and salloc, against Slurm's real daemons."""

import re
import signal
import sys

import pytest
from harness import processes, program, tool
from harness.job import ROOT

MODEL = ["--grid", "96x96", "--steps", "400", "--checkpoint-every", "20"]
WHERE = "echo rank n=$TOCSIN_RANK host=$(hostname) threads=$SLURM_CPUS_PER_TASK input=$(cat)"


@pytest.fixture
def site(new_site):
    return new_site(4).start_slurm()


def hosts_of_ranks(job):
    return [record["host"] for record in sorted(job.records("rank"), key=lambda record: record["n"])]


def checksum_in(text):
    return re.search(r"checksum=(\w+) steps=400", text)[1]


def declare_down(site, host):
    """Slurm would do this itself, five minutes later."""
    site.on_login("scontrol", "update", f"NodeName=h{host}", "State=DOWN", "Reason=silent")


class Batch:
    """The batch script that we give to users."""

    def __init__(self, site, job):
        self._site, self._job = site, job
        site.launch(job, "sbatch", ROOT / "examples/flood.sbatch", *MODEL, "--step-ms", 25)
        assert job.wait_for_exit(job.launchers[0]) == 0
        site.wait_until(lambda: self.events.count('"state":"in_memory"') >= 3, "some checkpoints")

    @property
    def output(self):
        return processes.text_of(self._job.folder / "slurm-1.out")

    @property
    def events(self):
        return processes.text_of(self._job.folder / "flood-1/events.jsonl")

    def field(self, name):
        return re.search(rf"\b{name}=(\S+)", self._site.on_login("scontrol", "show", "job", "1"))[1]

    def finish(self):
        self._site.wait_until(lambda: self.field("JobState") in ("COMPLETED", "FAILED", "NODE_FAIL"), "the end")
        assert (self.field("JobState"), self.field("ExitCode")) == ("COMPLETED", "0:0"), self.output
        self._site.wait_until_clean()


@pytest.fixture
def checksum(run):
    return checksum_in(run(tool("flood"), *MODEL, "--no-output", ranks=2).stdout)


def test_hosts_and_counts_come_from_the_allocation(site, job):
    site.launch(job, "sh", "-c", 'echo hello | salloc -Q -N3 --ntasks-per-node=2 -c2 mpiexec sh -c "$0"', WHERE)
    assert job.wait() == 0
    assert hosts_of_ranks(job) == ["h0", "h0", "h1", "h1", "h2", "h2"]
    assert {record["threads"] for record in job.records("rank")} == {2}
    assert {record["n"]: record["input"] for record in job.records("rank") if record["input"]} == {0: "hello"}
    assert job.stderr == ""
    site.wait_until_clean()


def test_uneven_counts_are_followed(site, new_job):
    def run_with(*flags):
        job = new_job()
        site.launch(job, "salloc", "-Q", *flags, "mpiexec", "sh", "-c", WHERE)
        assert job.wait() == 0
        return job

    assert hosts_of_ranks(run_with("-N2", "-n7")) == ["h0"] * 4 + ["h1"] * 3
    lopsided = run_with("-N2", "-n5", "--distribution=pack")
    assert hosts_of_ranks(lopsided) == ["h0"] * 4 + ["h1"]
    assert lopsided.stderr == ""


def test_a_last_node_that_is_not_full_gets_only_the_rest(site, job):
    site.launch(job, "sbatch", "-n10", "--ntasks-per-node=4", "--output=hosts", "--wait", "--wrap=mpiexec hostname")
    assert job.wait_for_exit(job.launchers[0]) == 0
    assert sorted((job.folder / "hosts").read_text().split()) == ["h0"] * 4 + ["h1"] * 4 + ["h2"] * 2


def test_srun_starts_no_copies_of_a_program_or_of_a_job(site, new_job):
    def run_in_two_tasks(*command):
        job = new_job()
        return job.wait_for_exit(site.launch(job, "srun", "-n2", *command)) == 0, job.stdout

    assert run_in_two_tasks(program("file_steps")) == (False, "")
    assert run_in_two_tasks("mpiexec", "echo", "ran") == (False, "")
    assert run_in_two_tasks("mpiexec", "--local-nodes", 1, "echo", "ran") == (True, "ran\nran\n")


def test_each_program_gets_its_own_component_of_a_heterogeneous_job(site, job):
    script = 'mpiexec sh -c "$0" && mpiexec --spare-nodes 1 sh -c "echo first $0" : sh -c "echo second $0"'
    site.launch(job, "salloc", "-Q", "-N1", "-n2", ":", "-N2", "-n5", "sh", "-c", script, "echo $TOCSIN_RANK $(hostname)")
    assert job.wait() == 0
    hosts = ["h0"] * 2 + ["h1"] * 4 + ["h2"]
    alone = [f"{rank} {host}" for rank, host in enumerate(hosts)]
    coupled = [f"{'first' if rank < 2 else 'second'} echo {rank} {host}" for rank, host in enumerate(hosts[:-1])]
    assert sorted(job.stdout.splitlines()) == alone + coupled


def test_long_lines_the_status_and_a_choice_of_hosts_come_through(site, job):
    script = 'yes $(hostname)$(printf "%05000d" 0) | head -n 200; touch $TOCSIN_RANK; '
    script += "until [ -e 0 ]; do sleep 0.05; done; exit $((TOCSIN_RANK * 42))"
    site.launch(job, "salloc", "-Q", "-N4", "mpiexec", "--hosts", "h3,h1", "-n", 2, "sh", "-c", script)
    assert job.wait() == 42
    assert sorted(job.stdout.splitlines()) == [host + "0" * 5000 for host in ("h1", "h3") for _ in range(200)]
    assert "rank 1" in job.stderr and "h1" in job.stderr


def test_a_slow_reader_loses_nothing(site, job):
    site.launch(job, "sh", "-c", "salloc -Q -N2 -n2 mpiexec seq 3000000 | (sleep 13; wc -l)")
    assert job.wait() == 0
    assert (job.stdout, job.stderr) == ("6000000\n", "")


def test_hosts_that_end_while_their_output_is_held_up_lose_none_of_it(site, job):
    reader = "import sys, time\nwhile block := sys.stdin.read(65536): time.sleep(0.02); print(end=block)"
    site.launch(job, "sh", "-c", 'salloc -Q -N4 -n4 mpiexec seq 2000000 | '
                f'{sys.executable} -c "$0" | wc -l', reader)
    assert job.wait() == 0
    assert (job.stdout, job.stderr) == ("8000000\n", "")


def test_sigint_ends_the_job(site, job):
    launcher = site.launch(job, "salloc", "-Q", "-N4", "--ntasks-per-node=2", "mpiexec", program("load"))
    job.wait_for_output("^running", count=8)
    processes.send(processes.children(launcher.pid), signal.SIGINT)
    assert job.wait() == 130
    site.wait_until_clean()


def test_a_missing_program_is_named(site, job):
    site.launch(job, "salloc", "-Q", "-N4", "mpiexec", "./missing")
    assert job.wait() == 1
    assert "cannot run ./missing" in job.stderr
    site.wait_until_clean()


@pytest.mark.parametrize("slurm_knows", [False, True], ids=["before Slurm knows", "and Slurm knows"])
def test_the_flood_model_outlives_a_node(site, job, checksum, slurm_knows):
    batch = Batch(site, job)
    site.power_off(1)
    if slurm_knows:
        declare_down(site, 1)
    site.wait_until(lambda: "checksum=" in batch.output or batch.field("JobState") != "RUNNING", "a result")
    assert checksum_in(batch.output) == checksum
    assert "recoveries=1" in batch.output
    if not slurm_knows:  # mpiexec returns by itself. The job then stays COMPLETING, on the dead node.
        site.wait_until(lambda: batch.field("JobState") != "RUNNING", "the script to end")
        declare_down(site, 1)
    batch.finish()
    assert batch.field("Restarts") == "0"


def test_the_job_outlives_the_machine_on_which_salloc_runs(site, job):
    site.launch(job, "salloc", "-Q", "-N4", "mpiexec", "--output-dir", "logs", "sh", "-c",
                "echo waiting; until [ -e go ]; do sleep 0.05; done; seq 2000000; echo finished")
    job.wait_for_output("^waiting", count=4)
    site.power_off(site.login)
    (job.folder / "go").touch()
    logs = [job.folder / f"logs/node-{node}.out" for node in range(4)]
    site.wait_until(lambda: all(log.read_text().endswith("\n2000000\nfinished\n") for log in logs), "the ranks")


def test_the_flood_model_outlives_the_batch_host_but_slurm_keeps_the_allocation(site, job, checksum):
    batch = Batch(site, job)
    site.power_off(0)
    declare_down(site, 0)
    site.wait_until_clean()
    kept = "".join(path.read_text() for path in job.folder.glob("flood-1/node-*.out"))
    assert checksum_in(kept) == checksum
    assert "recoveries=1" in kept
    assert batch.events.count('"event":"agent_end","cause":"","status":0') == 3
    assert (batch.field("JobState"), batch.field("Restarts")) == ("RUNNING", "0")
