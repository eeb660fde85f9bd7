"""MPI_Comm_spawn, with and without deaths."""

import subprocess
import sys

import pytest
from harness import BUILD, SANITIZED, program, tool

needs_python = pytest.mark.skipif(SANITIZED, reason="Python cannot load a library that has a sanitizer")


def passed(run, *scenario):
    job = run(program("spawns"), *scenario, ranks=8, nodes=4)
    assert job.status == 0
    return len(job.records("passed"))


def test_children_have_their_own_world(run):
    assert passed(run, "children_have_their_own_world") == 11


def test_replacements_are_replaced(run):
    assert passed(run, "replacements_are_replaced", 8) == 8


def test_a_parent_dies_during_a_spawn(run, full):
    for seed in range(200 if full else 10):
        assert passed(run, "a_parent_dies_meanwhile", seed) >= 7


@pytest.mark.parametrize("wrapper", [
    ["nice"], ["nice", "-n", "1", "env", "A=b"], ["sh", "-c", 'exec "$0" "$@"']], ids=" ".join)
@pytest.mark.parametrize("scenario, count", [
    (["children_have_their_own_world"], 11), (["replacements_are_replaced", 8], 8)])
def test_children_start_through_the_jobs_wrapper(run, wrapper, scenario, count):
    job = run(*wrapper, program("spawns"), *scenario, ranks=8, nodes=4)
    assert (job.status, len(job.records("passed"))) == (0, count)


def test_a_wrapper_that_drops_a_childs_arguments_is_named(run):
    script = 'exec "$0" children_have_their_own_world $([ -z "$TOCSIN_RANK" ] || echo 1)'
    job = run("sh", "-c", script, program("spawns"), ranks=2, nodes=2)
    assert job.status != 0 and "did not pass on the arguments" in job.stderr


MANAGER = f"""#!{sys.executable}
import ctypes, sys
SELF, COMM_NULL, INFO_NULL, ERRORS_RETURN = 0x44000001, 0x04000000, 0x1C000000, 0x54000001
mpi = ctypes.CDLL("{BUILD}/lib/libmpi.so", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
mpi.MPI_Comm_set_errhandler(SELF, ERRORS_RETURN)
other = ctypes.c_int()
mpi.MPI_Comm_get_parent(ctypes.byref(other))
if other.value != COMM_NULL:
    print("child arguments=" + ",".join(sys.argv[1:]))
else:
    for script in "worker.py", __file__:
        words = (ctypes.c_char_p * 3)(script.encode(), b"one", None)
        error = mpi.MPI_Comm_spawn(sys.executable.encode(), words, 1, INFO_NULL, 0, SELF, ctypes.byref(other), None)
        print(f"spawn failed={{error != 0}}")
mpi.MPI_Finalize()
"""


@needs_python
@pytest.mark.parametrize("command", [["./manager.py"], ["sh", "-c", f'exec {sys.executable} manager.py "$@"', "sh"]],
                         ids=["script", "wrapper"])
def test_a_script_is_not_started_in_place_of_another(job, command):
    (job.folder / "manager.py").write_text(MANAGER)
    (job.folder / "manager.py").chmod(0o700)
    assert job.start(*command).wait() == 0
    assert job.records("spawn") == [{"failed": "True"}, {"failed": "False"}]
    assert job.records("child") == [{"arguments": "one"}]


def test_an_argument_that_a_wrapper_is_named_after_is_no_script(job):
    wrapper = job.folder / "1"
    wrapper.write_text(f'#!/bin/sh\n[ $# != 0 ] || set -- children_have_their_own_world 1\nexec {program("spawns")} "$@"\n')
    wrapper.chmod(0o700)
    assert job.start(f"./{wrapper.name}", ranks=2).wait() == 0 and len(job.records("passed")) == 5


INTERPRETER = """
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
int main(int count, char** words) {
  MPI_Comm other;
  MPI_Info info;
  MPI_Init(&count, &words);
  MPI_Info_create(&info);
  if (getenv("ALLOW")) MPI_Info_set(info, "tocsin_wrapper_arguments", "true");
  MPI_Comm_get_parent(&other);
  MPI_Comm_set_errhandler(MPI_COMM_SELF, MPI_ERRORS_RETURN);
  if (other == MPI_COMM_NULL)
    printf("spawn failed=%d\\n", !!MPI_Comm_spawn(words[0], getenv("SAME") ? words + 1 : (char*[]){"worker.jl", NULL}, 1, info, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE));
  else
    puts("the child runs");
  return MPI_Finalize();
}
"""


@pytest.mark.skipif(SANITIZED, reason="the program is built without a sanitizer")
@pytest.mark.parametrize("name, failed", [("julia", 1), ("model", 0)])
def test_a_wrappers_script_counts_for_the_interpreter_of_its_language(job, name, failed):
    subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", job.folder / name], input=INTERPRETER.encode(), check=True)
    assert job.start("sh", "-c", f'exec ./{name} manager.jl "$@"', "sh", env={"ALLOW": "1"}).wait() == 0
    assert job.records("spawn") == [{"failed": failed}]


@pytest.mark.skipif(SANITIZED, reason="the program is built without a sanitizer")
@pytest.mark.parametrize("repeats_own_arguments", [False, True])
def test_a_child_does_not_run_with_a_wrappers_argument_in_place_of_its_own(job, repeats_own_arguments):
    subprocess.run([tool("mpicc"), "-x", "c", "-", "-o", job.folder / "model"], input=INTERPRETER.encode(), check=True)
    status = job.start("sh", "-c", 'exec ./model manager.script "$@"', "sh", env={"SAME": "1"} if repeats_own_arguments else {}).wait()
    assert (status == 0) == ("the child runs" in job.stdout) == repeats_own_arguments
    assert repeats_own_arguments or "tocsin_wrapper_arguments" in job.stderr


SPAWNS_BY_NAME = """
import sys
from mpi4py import MPI
for name in sys.argv[1:]:
    try:
        MPI.COMM_SELF.Spawn(name, ["-c", "from mpi4py import MPI"])
        print("started", name)
    except MPI.Exception:
        pass
"""


@needs_python
def test_a_program_is_not_started_for_another_link_to_it(job):
    for name in ("own/python", "own/worker", "other/python"):
        (job.folder / name).parent.mkdir(exist_ok=True)
        (job.folder / name).symlink_to("/usr/bin/python3")
    own = [str(job.folder / "own/python"), str((job.folder / "own/python").resolve()), "/proc/self/exe"]
    assert job.start("own/python", "-c", SPAWNS_BY_NAME, "own/worker", "other/python", *own).wait() == 0
    assert job.stdout.splitlines() == [f"started {name}" for name in own]


@needs_python
def test_workers_that_are_spawned_one_by_one_spread_over_the_nodes(run):
    farm = "from mpi4py import MPI; [MPI.COMM_SELF.Spawn('/usr/bin/python3', ['-c', 'from mpi4py import MPI']) for _ in range(5)]"
    job = run("/usr/bin/python3", "-c", farm, ranks=1, nodes=3)
    assert job.status == 0 and sorted(event["node"] for event in job.events("start")) == [0, 0, 1, 1, 2, 2]
