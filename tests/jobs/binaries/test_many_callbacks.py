"""A program for another binary interface may have any number of reduction functions and error handlers."""

import shutil
import subprocess

import pytest
from harness import SANITIZED, tool

COUNT = 300
CALLBACKS = """
static void add_{0}(void* in, void* inout, int* count, MPI_Datatype* type) {{
  if (*count == 1 && *type == MPI_INT) *(int*)inout += *(int*)in + {0};
}}
static void note_{0}(MPI_Comm* comm, int* code, ...) {{
  if (*comm == MPI_COMM_WORLD && *code == MPI_ERR_TAG) noted = {0};
}}"""
MAIN = r"""
int main(void) {
  static int sums[COUNT];
  static MPI_Request requests[COUNT];
  int one = 1, right = 0;
  MPI_Init(0, 0);
  for (int index = 0; index < COUNT; ++index) {
    MPI_Op op;
    MPI_Op_create(operations[index], 1, &op);
    MPI_Iallreduce(&one, &sums[index], 1, MPI_INT, op, MPI_COMM_WORLD, &requests[index]);
    MPI_Op_free(&op);  /* The reduction may still need its function. */
  }
  MPI_Waitall(COUNT, requests, MPI_STATUSES_IGNORE);
  for (int index = 0; index < COUNT; ++index) {
    MPI_Errhandler handler;
    MPI_Comm_create_errhandler(handlers[index], &handler);
    MPI_Comm_set_errhandler(MPI_COMM_WORLD, handler);
    MPI_Errhandler_free(&handler);
    MPI_Send(&one, 1, MPI_INT, 0, -7, MPI_COMM_WORLD);
    right += sums[index] == 2 + index && noted == index;
  }
  printf("%d\n", right);
  return MPI_Finalize();
}"""


def source():
    def table(prefix):
        return "{" + ", ".join(f"{prefix}_{index}" for index in range(COUNT)) + "};"

    return "\n".join(["#include <mpi.h>", "#include <stdio.h>", f"#define COUNT {COUNT}", "static int noted = -1;",
                      *map(CALLBACKS.format, range(COUNT)), f"static MPI_User_function* operations[] = {table('add')}",
                      f"static MPI_Comm_errhandler_function* handlers[] = {table('note')}", MAIN])


@pytest.mark.parametrize("compiler", [
    pytest.param("mpicc.openmpi", marks=pytest.mark.skipif(SANITIZED or not shutil.which("mpicc.openmpi"),
                                                           reason="needs Open MPI, and no sanitizer")),
    tool("mpicc_abi")], ids=["Open MPI", "standard ABI"])
def test_each_of_many_callbacks_is_called_with_its_own_interfaces_handles(run, tmp_path, compiler):
    subprocess.run([compiler, "-xc", "-", "-xnone", "-o", tmp_path / "program"], input=source(), text=True, check=True)
    job = run(tmp_path / "program", ranks=2, nodes=2)
    assert (job.status, job.stdout) == (0, f"{COUNT}\n" * 2)
