"""A program finds its job behind a wrapper that loads no library of ours, and clears the environment."""

import signal
import subprocess

import pytest
from harness import processes, tool
from protecting import needs_images
from test_other_libraries import IN_C

WRAPPER = """#include <sys/wait.h>
#include <unistd.h>
int main(int count, char** words) {
  char* environment[] = {"ASAN_OPTIONS=detect_leaks=0", 0};
  int status = 0;
  if (words[1][0] == 'f' && fork() != 0) return wait(&status), status != 0;
  return execve(words[2], words + 2, environment);
}"""


@pytest.fixture(scope="module")
def built(tmp_path_factory):
    folder = tmp_path_factory.mktemp("static")
    for name, text, compiler in [("wrapper", WRAPPER, ["cc", "-static"]), ("program", IN_C, [tool("mpicc")])]:
        (folder / f"{name}.c").write_text(text)
        subprocess.run([*compiler, f"{name}.c", "-o", name], cwd=folder, check=True)
    return folder / "wrapper", folder / "program"


@pytest.mark.parametrize("before", [[], ["sh", "-c", '"$@"; exit', "sh"]], ids=["first", "after a shell"])
@pytest.mark.parametrize("way", ["exec", "fork"])
def test_the_ranks_make_one_job(run, built, way, before):
    wrapper, program = built
    job = run(*before, wrapper, way, program, ranks=4, nodes=2)
    assert (job.status, job.stdout) == (0, "4\n" * 4)


def test_a_tool_that_follows_the_program_runs_alone(run, built):
    job = run("sh", "-c", '"$1" && "$0" exec "$1"', *built, ranks=2)
    assert (job.status, sorted(job.stdout.split())) == (0, ["1", "1", "2", "2"])


@pytest.mark.parametrize("alone", ['env -u TOCSIN_CHANNEL "$0" exec', '(unset TOCSIN_CHANNEL; exec "$0" fork "$1") #',
                                   "env -u TOCSIN_CHANNEL env -i ASAN_OPTIONS=detect_leaks=0"], ids=["env", "unset", "cleared"])
def test_a_script_may_still_ask_that_a_tool_run_alone(run, built, alone):
    job = run("sh", "-ec", f'{alone} "$1"\n"$1"', *built, ranks=2)
    assert (job.status, sorted(job.stdout.split())) == (0, ["1", "1", "2", "2"])


@needs_images
def test_a_protected_job_ends_since_its_settings_are_lost(run, built):
    wrapper, program = built
    job = run(wrapper, "exec", program, ranks=2, flags=["--protect"])
    assert job.status != 0 and "has cleared" in job.stderr


def test_the_tool_of_a_nested_job_does_not_join_the_outer_one(run, built):
    job = run("sh", "-ec", f'{tool("mpiexec")} -n 1 sh -ec \'"$1"; "$0" exec "$1"\' "$0" "$1" </dev/null; "$1"', *built, ranks=2)
    assert (job.status, sorted(job.stdout.split())) == (0, ["1"] * 4 + ["2"] * 2)


RAW_WRAPPER = """#include <sys/syscall.h>
#include <unistd.h>
int main(int count, char** words) {
  char* environment[] = {"ASAN_OPTIONS=detect_leaks=0", 0};
  for (int number = 3; number < 1024; ++number) close(number);
  return syscall(SYS_execve, words[1], words + 1, environment);
}"""


@pytest.mark.parametrize("linking, in_shell", [("-static", False), ("-static", True), ("-pie", False)])
def test_ranks_that_a_wrapper_has_cut_off_from_the_job_fail_it(job, built, linking, in_shell):
    subprocess.run(["cc", linking, "-x", "c", "-", "-o", job.folder / "wrapper"], input=RAW_WRAPPER.encode(), check=True)
    command = ["sh", "-c", f"./wrapper {built[1]}; true"] if in_shell else ["./wrapper", built[1]]
    assert job.start(*command, ranks=2).wait() == 127 and "may have run alone" in job.stderr


def test_a_command_may_name_an_mpi_program_without_running_it(run, built):
    wrapper, program = built
    plain, wrapped = run("cksum", program, ranks=2), run(wrapper, "exec", "/bin/true", ranks=2)
    assert (plain.status, plain.stderr) == (0, "")
    assert wrapped.status == 0 and wrapped.stderr.count("without joining the job") == 1


def build_raw_wrapper(job, text=RAW_WRAPPER):
    (job.folder / "tools").mkdir()
    subprocess.run(["cc", "-static", "-x", "c", "-", "-o", job.folder / "tools/wrapper"], input=text.encode(), check=True)


@pytest.mark.parametrize("call", ["exec tools/wrapper", "cd tools; ./wrapper", "PATH=tools:$PATH nice wrapper",
                                  "tools/wrapper /usr/bin/env $(seq -f V%g=1 200)"], ids=["exec", "cd", "searched", "long"])
def test_so_does_a_wrapper_that_only_a_script_names(job, built, call):
    build_raw_wrapper(job)
    (job.folder / "job.sh").write_text(f"{call} {built[1]}\ntrue\n")
    assert job.start("sh", "job.sh", ranks=2).wait() == 127 and f"{built[1]} may have run alone" in job.stderr


def test_so_does_a_wrapper_that_chooses_the_program_itself(job):
    build_raw_wrapper(job, RAW_WRAPPER.replace("words[1], words + 1", '"./model", words'))
    model = '#include <mpi.h>\n#include <unistd.h>\nint main() { MPI_Init(0, 0); while (access("stop", F_OK)) usleep(5000); return MPI_Finalize(); }'
    subprocess.run([tool("mpicc"), "-o", job.folder / "model", "-x", "c", "-", "-x", "none"], input=model.encode(), check=True)
    job.start("tools/wrapper", ranks=2)
    job.wait_until(lambda: job.events("unjoined_program"), "the agent to see the program")
    (job.folder / "stop").touch()
    assert job.wait() == 127 and "model may have run alone" in job.stderr


def test_so_does_one_that_is_slow_to_start_a_short_program(job):
    build_raw_wrapper(job, RAW_WRAPPER.replace("return syscall(SYS_execve, words[1], words + 1", 'sleep(8); return syscall(SYS_execve, "./model", words'))
    model = "#include <mpi.h>\n#include <unistd.h>\nint main() { MPI_Init(0, 0); usleep(100000); return MPI_Finalize(); }"
    subprocess.run([tool("mpicc"), "-o", job.folder / "model", "-x", "c", "-", "-x", "none"], input=model.encode(), check=True)
    assert job.start("tools/wrapper", ranks=2).wait() == 127 and "model may have run alone" in job.stderr


@pytest.mark.parametrize("before", [[], ["sh", "-c", '"$0"; true']], ids=["first", "after a shell"])
def test_so_does_one_whose_program_ends_while_the_agent_is_paused(job, built, before):
    waits = 'write(1, "waiting\\n", 8); while (access("go", F_OK)) usleep(5000);'
    build_raw_wrapper(job, RAW_WRAPPER.replace("return syscall(SYS_execve, words[1], words + 1",
                                               f'{waits} return syscall(SYS_execve, "{built[1]}", words'))
    job.start(*before, "tools/wrapper", ranks=2).wait_for_output("^waiting", count=2)
    job.wait_until(lambda: len(job.events("start")) == 2, "both ranks to be logged")
    ranks, agent = [event["pid"] for event in job.events("start")], job.agent_pid(0)
    processes.send([agent], signal.SIGSTOP)
    (job.folder / "go").touch()
    job.wait_until(lambda: all(map(processes.is_gone, ranks)), "the ranks to end")
    processes.send([agent], signal.SIGCONT)
    assert job.wait() == 127 and f"{built[1]} may have run alone" in job.stderr


def test_a_script_may_run_a_static_tool_and_copy_an_mpi_program(job, built):
    (job.folder / "job.sh").write_text(f"{built[0]} exec /bin/true; cp {built[1]} copy$TOCSIN_RANK\n")
    assert job.start("sh", "-e", "job.sh", ranks=2).wait() == 0


def test_the_initial_error_handler_reaches_the_program(job, built):
    model = "#include <mpi.h>\nint main() { MPI_Init(0, 0); return !MPI_Send(0, 0, MPI_INT, 99, 0, MPI_COMM_WORLD) || MPI_Finalize(); }"
    subprocess.run([tool("mpicc"), "-o", job.folder / "model", "-x", "c", "-", "-x", "none"], input=model.encode(), check=True)
    assert job.start(built[0], "exec", "./model", ranks=2, flags=["--initial-errhandler", "mpi_errors_return"]).wait() == 0
