"""Ranks find the variables that the launchers of Open MPI and of MPICH set."""

import shutil
import subprocess

import pytest
from harness import SANITIZED, program

PRINTS_ITS_SIZE = b"""#include <mpi.h>
#include <stdio.h>
int main(void) { int size; MPI_Init(0, 0), MPI_Comm_size(MPI_COMM_WORLD, &size), printf("%d\\n", size); return MPI_Finalize(); }"""


@pytest.mark.parametrize("names", [
    "$OMPI_COMM_WORLD_RANK $OMPI_COMM_WORLD_SIZE $OMPI_COMM_WORLD_LOCAL_RANK $OMPI_COMM_WORLD_LOCAL_SIZE",
    "$PMI_RANK $PMI_SIZE $MPI_LOCALRANKID $MPI_LOCALNRANKS"], ids=["Open MPI", "MPICH"])
def test_a_rank_is_told_its_place(run, names):
    job = run("sh", "-c", f"echo $TOCSIN_RANK {names}", ranks=4, nodes=2)
    assert (job.status, sorted(job.stdout.splitlines())) == (0, [f"{rank} {rank} 4 {rank % 2} 2" for rank in range(4)])


def test_they_are_put_back_behind_a_wrapper_that_clears_the_environment(run):
    def seen_behind(*wrapper):
        job = run(*wrapper, shutil.which("env"), ranks=2)
        return sorted(line for line in job.stdout.splitlines() if line.startswith(("OMPI_COMM_WORLD_", "PMI_RANK", "PMI_SIZE", "MPI_LOCAL")))

    assert seen_behind("env", "-i") == seen_behind() != []
    assert [line for line in seen_behind("env", "-i", "PMI_RANK=7") if "PMI_RANK" in line] == ["PMI_RANK=7"] * 2


@pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.mpich"), reason="needs MPICH, and no sanitizer")
def test_a_tool_on_another_mpi_still_runs_alone(run, tmp_path):
    subprocess.run(["mpicc.mpich", "-x", "c", "-", "-o", tmp_path / "tool"], input=PRINTS_ITS_SIZE, check=True)
    script = 'unset TOCSIN_CHANNEL LD_PRELOAD LD_LIBRARY_PATH; exec "$0"'
    job = run("sh", "-c", script, tmp_path / "tool", ranks=2)
    assert (job.status, job.stdout) == (0, "1\n1\n")


@pytest.mark.parametrize("variables, is_refused", [
    ("PMI_FD=9 PMI_SIZE=4", True), ("PMIX_RANK=0 SLURM_STEP_NUM_TASKS=4", True), ("PMIX_RANK=0 OMPI_COMM_WORLD_SIZE=4", True),
    ("SLURM_STEP_NUM_TASKS=4", True), ("FLUX_TASK_RANK=0 FLUX_JOB_SIZE=2", True), ("PALS_RANKID=0 PALS_LOCAL_SIZE=2", True),
    ("ALPS_APP_PE=0", True), ("PMIX_RANK=0", True), ("PALS_RANKID=0 PALS_LOCAL_SIZE=1", True), ("PMI_PORT=h:1 PMI_ID=0", True),
    ("PMIX_RANK=0 SLURM_STEP_NUM_TASKS=1", False), ("PMIX_RANK=1 SLURM_STEP_NUM_TASKS=1", True),
    ("ALPS_APP_PE=1", True), ("SLURM_JOB_ID=7 SLURM_NTASKS=4 SLURM_PROCID=0", False),
    ("PMI_FD=9 PMI_SIZE=1", False), ("SLURM_STEP_NUM_TASKS=1", False), ("PMI_FD=9 PMI_SIZE=4 TOCSIN_SIZE=4", False)])
def test_the_ranks_of_another_launcher_do_not_run_as_jobs_of_one(job, variables, is_refused):
    job.launch("env", *variables.split(), program("file_steps"))
    status = job.wait_for_exit(job.launchers[0])
    assert (status != 0, "Start it with Tocsin's mpiexec" in job.stderr) == (is_refused, is_refused)
