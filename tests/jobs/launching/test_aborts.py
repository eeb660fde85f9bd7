"""When all ranks call MPI_Abort and one of them says why, the user gets to read it."""

import subprocess

import pytest
from harness import program, tool
from harness.job import ROOT

ABORTS = program("aborts")
RUNS = 30


@pytest.fixture(scope="module")
def fortran_aborts(tmp_path_factory):
    folder = tmp_path_factory.mktemp("fortran")
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/aborts.f90", "-o", "aborts"], cwd=folder, check=True)
    return folder / "aborts"


@pytest.mark.parametrize("stream", ["stdout", "stderr"])
@pytest.mark.parametrize("nodes", [1, 4])
def test_the_reason_is_seen_every_time(run, stream, nodes):
    for number in range(RUNS):
        job = run(ABORTS, stream, 50 * (number % 2), ranks=8, nodes=nodes)
        assert job.status == 7 and "the reason is 7" in getattr(job, stream)
        assert job.stderr.count("mpiexec: ") == 1 and not job.events("death")


@pytest.mark.parametrize("nodes", [1, 4])
def test_the_reason_is_seen_from_fortran_and_in_its_files(run, fortran_aborts, nodes):
    for _ in range(RUNS):
        job = run(fortran_aborts, ranks=8, nodes=nodes)
        assert job.status == 7
        assert job.stdout == (job.folder / "log").read_text() == "the reason\n" and "the reason" in job.stderr


def test_an_abort_from_within_a_fortran_io_statement_does_not_hang(run, job, fortran_aborts):
    assert run(fortran_aborts, "nested", ranks=4, nodes=2).status == 7
    job.launch(fortran_aborts, "nested")
    job.wait_until(lambda: not job.running(), "the program to end without a launcher")
    assert job.launchers[0].returncode == 7


def test_a_rank_that_takes_too_long_is_not_waited_for(run):
    job = run(ABORTS, "stdout", 10**6, ranks=8, nodes=4)
    assert (job.status, job.stdout) == (7, "")


def test_a_rank_that_the_machine_holds_back_is_waited_for(run):
    job = run(ABORTS, "stdout", 2000, "disk", ranks=8, nodes=4)
    assert (job.status, job.stdout) == (7, "the reason is 7")


def test_the_other_nodes_do_not_end_the_job_while_such_a_rank_is_waited_for(run):
    job = run(ABORTS, "stdout", 4000, "disk", ranks=8, nodes=4)
    assert (job.status, job.stdout) == (7, "the reason is 7")


def test_a_rank_that_exits_once_others_have_aborted_causes_no_restart(run):
    job = run(ABORTS, "stdout", 500, "exit", ranks=8, nodes=4, flags=["--max-restarts", 2])
    assert job.status == 7 and "the reason is 7" in job.stdout
    assert not job.events("restart") and not job.events("death")


def test_a_fortran_program_that_has_written_to_a_string_keeps_its_output(job):
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/aborts_after_strings.f90", "-o", "aborts"], cwd=job.folder,
                   check=True)
    job.start("./aborts", ranks=1)
    assert (job.wait(), job.stdout) == (7, "the reason is 7\n")
    assert "SIGSEGV" not in job.stderr
    assert [(job.folder / name).read_text().strip() for name in ("early", "late")] == ["the reason is 7"] * 2
