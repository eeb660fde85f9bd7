"""Command lines and host files that were written for Open MPI, MPICH, Intel MPI and the schedulers."""

import signal

import pytest
from harness import tool

A, B = "127.0.0.1", "127.0.0.2"
WHERE = ["sh", "-c", "echo $TOCSIN_RANK $TOCSIN_NODE"]


def nodes_of_ranks(job):
    assert job.wait() == 0
    return [int(line.split()[1]) for line in sorted(job.stdout.splitlines())]


@pytest.mark.parametrize("text", [f"{A} slots=3 max_slots=8\n{B} slots=1\n", f"{A}\n{A}\n{A}\n{B}\n"], ids=["Open MPI", "PBS"])
def test_a_host_file_gives_a_rank_for_each_slot_and_a_node_for_each_host(job, text):
    (job.folder / "hosts").write_text(text)
    job.launch(tool("mpiexec"), "--hostfile", "hosts", *WHERE)
    assert nodes_of_ranks(job) == [0, 0, 0, 1]


@pytest.mark.parametrize("variable", ["PBS_NODEFILE", "LSB_DJOB_HOSTFILE"])
def test_the_hosts_of_a_batch_job_need_no_flag(job, variable):
    (job.folder / "hosts").write_text(f"{A}\n{B}\n{B}\n")
    job.launch(tool("mpiexec"), *WHERE, env={variable: "hosts"})
    assert nodes_of_ranks(job) == [0, 1, 1]


def test_a_batch_job_of_one_host_needs_no_login(job):
    (job.folder / "hosts").write_text("node.invalid\n" * 2)
    job.launch(tool("mpiexec"), *WHERE, env={"PBS_NODEFILE": "hosts"})
    assert nodes_of_ranks(job) == [0, 0]


def test_the_programs_may_be_in_a_file(job):
    (job.folder / "programs").write_text("-genv A 1\n# The ice\n-n 1 echo 'ice  #1'\r\n\n-np 2 printenv A  # The ocean\n")
    job.launch(tool("mpiexec"), "-configfile", "programs")
    assert (job.wait(), sorted(job.stdout.splitlines())) == (0, ["1", "1", "ice  #1"])


def test_input_may_be_withheld(run):
    with open(__file__) as text:
        job = run("wc", "-c", flags=["--stdin", "none"], stdin=text)
    assert (job.status, job.stdout) == (0, "0\n")


def test_a_job_is_ended_at_its_timeout(run):
    assert run("sleep", "infinity", ranks=2, nodes=2, flags=["--timeout", 1]).status in (130, -signal.SIGINT)


def test_ranks_are_confined_to_the_cpu_set(run):
    job = run("grep", "Cpus_allowed_list", "/proc/self/status", flags=["--use-hwthread-cpus", "--cpu-set", 0, "--bind-to", "none"])
    assert job.stdout.split()[1].isdigit()


def test_max_slots_is_not_exceeded(job):
    job.launch(tool("mpiexec"), "-n", 3, "--hosts", f"{A} max_slots=2", *WHERE)
    assert (job.wait(), job.stdout) == (1, "") and "max_slots is 2" in job.stderr


@pytest.mark.parametrize("flags, output, errors", [
    (["-l"], "[{}] ", "[{}] "),
    (["--tag-output"], "[1,{}]<stdout>:", "[1,{}]<stderr>:"),
    (["-prepend-pattern", "%r%%"], "{}%", "{}%"),
], ids=["MPICH", "Open MPI", "pattern"])
def test_each_line_is_labelled_once_with_its_rank(run, flags, output, errors):
    job = run("sh", "-c", "printf 'one\\ntw'; echo three >&2; echo o", ranks=2, nodes=2, flags=flags)
    assert sorted(job.stdout.splitlines()) == [output.format(rank) + word for rank in (0, 1) for word in ("one", "two")]
    assert sorted(job.stderr.splitlines()) == [errors.format(rank) + "three" for rank in (0, 1)]


def test_errors_may_be_merged_into_the_output(run):
    job = run("sh", "-c", "echo oh >&2", flags=["--merge-stderr-to-stdout"])
    assert (job.status, job.stdout, job.stderr) == (0, "oh\n", "")


def test_the_reported_binding_is_the_real_one(run):
    job = run("grep", "Cpus_allowed_list", "/proc/self/status", flags=["--map-by", "hwthread", "--report-bindings"])
    thread = job.stdout.split()[1]
    assert thread.isdigit() and job.stderr.endswith(f"is bound to CPUs {thread}\n")
