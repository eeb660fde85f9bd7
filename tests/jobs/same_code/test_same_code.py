"""A file is judged by its contents, and a process by what its own rank had loaded."""

import os
import shutil
import signal
import subprocess
import sys
import time
from pathlib import Path

import pytest
from harness import BUILD, HAS_ROOT, SANITIZED, processes, tool
from protecting import kill_rank, tocsin
from rebuilding import RANKS, SOURCES, Model

RESTART = ["--max-restarts", 1]
PROTECT = ["--protect", "--checkpoint-every", "200ms", "--protect-ignore", "go", "--protect-ignore", "stop"]
protected = pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")


@pytest.fixture
def model(job):
    model = Model(job)
    compile_program(model, "plugin_list")
    return model


def compile_program(model, name, *flags):
    subprocess.run([tool("mpicc"), SOURCES / f"{name}.c", "-ldl", "-o", name, *flags], cwd=model.job.folder, check=True)


def name_plugins(model, *paths, ranks=range(RANKS), go=True):
    for rank in ranks:
        (model.job.folder / f"plugins.{rank}").write_text("\n".join(map(str, paths)))
    if go:
        (model.job.folder / "go").touch()


def kill(record):
    os.kill(record["pid"], signal.SIGKILL)


def assert_ends_naming(model, name):
    job = model.job
    job.wait_until(lambda: not job.running() or len(job.records("running")) == 2 * RANKS, "the job to end, or to run again")
    assert model.finish() == 127 and name in job.stderr


def assert_runs_again(model):
    model.wait_until_running()
    assert model.finish() == 0


def await_checkpoint(job):
    now = time.time_ns()
    job.wait_until(lambda: any(event["state"] == "saved" and event["parked_ns"] > now for event in job.events("checkpoint")),
                   "a checkpoint")


def test_a_rank_may_leave_the_folder_of_its_plugin(model):
    name_plugins(model, "./plugin.so")
    ranks = model.start("./plugin_list", "chdir", flags=RESTART)
    model.build_library(2, model.plugin)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so")


def test_a_plugin_may_be_opened_and_closed_by_another(model):
    subprocess.run(["cc", "-shared", "-fPIC", SOURCES / "driver.c", "-ldl", "-o", "driver.so"], cwd=model.job.folder, check=True)
    name_plugins(model, "./driver.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    model.build_library(2, model.plugin)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so")


@pytest.mark.parametrize("command", [["chmod", "g+w"], ["touch"]], ids=["chmod", "touch"])
@pytest.mark.parametrize("is_rebuilt", [False, True])
def test_a_plugin_may_be_stamped_before_it_is_first_opened(model, command, is_rebuilt):
    model.job.start("./plugin_list", ranks=RANKS, nodes=2, flags=RESTART).wait_for_output("^waiting", count=RANKS)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    subprocess.run([*command, model.plugin], check=True)
    name_plugins(model, "./plugin.so")
    ranks = model.wait_until_running()
    if is_rebuilt:
        model.build_library(2, model.plugin)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so") if is_rebuilt else assert_runs_again(model)


def test_another_build_may_have_the_same_build_id(model):
    model.link_flags = ["-Wl,--build-id=0x1234abcd"]
    model.build_library(1, model.plugin)
    name_plugins(model, "./plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    model.build_library(2, model.plugin)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so")


@pytest.mark.parametrize("fault", ["rank", "node"])
@pytest.mark.parametrize("old, new", [("solver-3f9a.so", "solver-c07e.so"), ("spring/wind.so", "autumn/rain.so")])
def test_a_link_may_be_moved_to_a_plugin_of_any_name(model, old, new, fault):
    folder = model.job.folder
    compile_program(model, "plugin_user")
    model.build_library(1, folder / old)
    model.build_library(2, folder / new)
    (folder / "link.so").symlink_to(old)
    ranks = model.start("./plugin_user", "./link.so", "early_close", flags=RESTART)
    (folder / "link.so").unlink()
    (folder / "link.so").symlink_to(new)
    kill(ranks[1]) if fault == "rank" else model.job.kill_nodes(1)
    assert_ends_naming(model, new)


def test_a_wrapper_may_choose_another_search_path(model):
    model.build_library(2, model.job.folder / "next" / "plugin.so")
    name_plugins(model, "plugin.so")
    script = '[ $TOCSIN_ATTEMPT = 0 ] || next=/next; LD_LIBRARY_PATH=$PWD$next:$LD_LIBRARY_PATH exec ./plugin_list'
    kill(model.start("sh", "-c", script, flags=RESTART)[1])
    assert_ends_naming(model, "next/plugin.so")


def test_a_plugin_may_be_removed_from_before_another(model):
    first = model.job.folder / "first"
    model.build_library(2, first / "plugin.so")
    name_plugins(model, "plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART, env={"LD_LIBRARY_PATH": f"{first}:{first.parent}"})
    shutil.rmtree(first)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so")


@pytest.mark.parametrize("move", [
    "mv staged/plugin.so first", "ln staged/plugin.so first", "rmdir first; mv staged first",
    "rmdir first; mv staged first; touch first/log"])
def test_an_old_build_may_be_moved_before_another(model, move):
    first = model.job.folder / "first"
    first.mkdir()
    model.build_library(2, model.job.folder / "staged" / "plugin.so")
    name_plugins(model, "plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART, env={"LD_LIBRARY_PATH": f"{first}:{first.parent}"})
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    subprocess.run(move, shell=True, cwd=model.job.folder, check=True)
    kill(ranks[1])
    assert_ends_naming(model, "first/plugin.so")


@pytest.mark.parametrize("tags", ["--enable-new-dtags", "--disable-new-dtags"], ids=["RUNPATH", "RPATH"])
@pytest.mark.skipif(SANITIZED, reason="the sanitizer's dlopen does not search the program's own path")
def test_the_programs_own_search_path_counts_too(model, tags):
    compile_program(model, "plugin_list", f"-Wl,{tags},-rpath,$ORIGIN/first:$ORIGIN")
    model.build_library(2, model.job.folder / "staged" / "plugin.so")
    name_plugins(model, "plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    subprocess.run("mv staged first; touch first/log", shell=True, cwd=model.job.folder, check=True)
    kill(ranks[1])
    assert_ends_naming(model, "first/plugin.so")


@pytest.mark.parametrize("fault", ["rank", "node"])
def test_later_ranks_may_open_other_plugins_of_the_same_name(model, fault):
    for rank in range(RANKS):
        model.build_library(10 + rank, model.job.folder / f"package{rank}" / "plugin.so")
    name_plugins(model, "./plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    for rank in range(RANKS):
        name_plugins(model, f"package{rank}/plugin.so", ranks=[rank])
    kill(ranks[1]) if fault == "rank" else model.job.kill_nodes(1)
    assert_runs_again(model)


def test_a_folder_with_a_new_log_may_have_been_moved_so_its_plugin_of_the_same_name_is_refused(model):
    case = model.job.folder / "case"
    model.build_library(10, case / "plugin.so")
    name_plugins(model, "./plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    (case / "log").touch()
    name_plugins(model, "case/plugin.so")
    kill(ranks[1])
    assert_ends_naming(model, "case/plugin.so")


def test_a_folder_may_be_moved_into_a_list_that_only_the_program_knows(model):
    model.build_library(2, model.job.folder / "staged" / "plugin.so")
    (model.job.folder / "search.c").write_text("""
        #include <dlfcn.h>
        void* __real_dlopen(const char* name, int flags);
        void* __wrap_dlopen(const char* name, int flags) {
          void* first = __real_dlopen("first/plugin.so", flags);
          return first ? first : __real_dlopen(name, flags);
        }""")
    compile_program(model, "plugin_list", "search.c", "-Wl,--wrap=dlopen")
    name_plugins(model, "./plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    subprocess.run("mv staged first; touch first/log", shell=True, cwd=model.job.folder, check=True)
    kill(ranks[1])
    assert_ends_naming(model, "first/plugin.so")


@protected
def test_a_log_that_a_rollback_has_removed_does_not_make_a_plugin_pass_for_moved(job):
    """It sets the folder's time of modification back, which leaves its times as a rename does."""
    for case in 0, 1:
        (job.folder / f"case{case}").mkdir()
        subprocess.run(["cc", "-shared", "-fPIC", "-x", "c", "-", "-o", job.folder / f"case{case}" / "plugin.so"],
                       input=f"int value = {case + 1};".encode(), check=True)
    job.start(sys.executable, "-c", f"""import ctypes, os, time
mpi = ctypes.CDLL("{BUILD}/lib/libmpi.so.12", ctypes.RTLD_GLOBAL)
mpi.MPI_Init(None, None)
case = int(os.path.exists("stop"))
ctypes.CDLL(f"./case{{case}}/plugin.so")
for _ in range(2):
    time.sleep(0.05)
    mpi.MPI_Barrier(0x44000000)
open("case1/log", "w").close()
print("logged", flush=True)
while not case: time.sleep(0.01)
mpi.MPI_Finalize()""", ranks=1, flags=["--protect", "--checkpoint-every", "1h"])
    job.wait_for_output("^logged")
    (job.folder / "stop").touch()
    kill_rank(job, 0)
    assert job.wait() == 0


def test_every_file_is_compared_however_many_there_are(model):
    (model.job.folder / "many").mkdir()
    image = model.plugin.read_bytes()
    paths = [model.job.folder / "many" / f"{number}.so" for number in range(4200)]
    for path in paths:
        path.write_bytes(image)
    model.build_library(2, model.job.folder / "z.so")
    for rank in range(RANKS):
        name_plugins(model, *paths[rank::RANKS], model.job.folder / "z.so", ranks=[rank])
    ranks = model.start("./plugin_list", flags=RESTART)
    model.build_library(3, model.job.folder / "z.so")
    kill(ranks[1])
    assert_ends_naming(model, "z.so")


def two_programs(model):
    compile_program(model, "plugin_list", "-O1", "-o", "other")
    name_plugins(model)


@pytest.mark.parametrize("fault", ["rank", "node"])
def test_a_rank_must_run_its_own_program_again(model, fault):
    two_programs(model)
    ranks = model.start("sh", "-c", "[ $TOCSIN_RANK.$TOCSIN_ATTEMPT = 3.0 ] && exec ./other; exec ./plugin_list", flags=RESTART)
    kill(ranks[1]) if fault == "rank" else model.job.kill_nodes(1)
    assert_ends_naming(model, "")
    is_unknown = fault == "node" and "had yet to tell which of the job's programs" in model.job.stderr
    assert is_unknown or "plugin_list is another build" in model.job.stderr


@pytest.mark.parametrize("fault", ["rank", "node"])
def test_a_second_program_may_be_slow_to_start(model, fault):
    two_programs(model)
    script = "[ $TOCSIN_RANK = 3 ] || exec ./plugin_list; [ $TOCSIN_ATTEMPT = 0 ] && exec sleep 1000; exec ./other"
    job = model.job.start("sh", "-c", script, ranks=RANKS, nodes=2, flags=RESTART)
    job.wait_until(lambda: processes.has_open(job.agent_pid(1), job.folder / "plugin_list"), "the first program to be known")
    if fault == "node":
        time.sleep(3)  # Nothing shows when a host has announced its ranks' programs.
    job.kill_rank(0) if fault == "rank" else job.kill_nodes(1)
    assert_runs_again(model)


@pytest.mark.parametrize("flags", [RESTART, pytest.param(PROTECT, marks=protected)], ids=["restart", "rollback"])
def test_touching_the_files_changes_nothing(model, flags):
    job = model.job
    ranks = model.start("bin/model", "fatal", flags=flags)
    if flags is PROTECT:
        await_checkpoint(job)
    subprocess.run(["touch", "-d", "tomorrow", model.program, model.library, model.plugin], check=True)
    kill(ranks[1])
    if flags is PROTECT:
        job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "a rollback")
    else:
        model.wait_until_running()
    assert model.finish() == 0


@protected
def test_a_job_that_has_resumed_keeps_its_libraries(model):
    job, flags = model.job, [*PROTECT, "--checkpoint-dir", "saved"]
    model.start("bin/model", "fatal", flags=flags)
    job.launchers[0].terminate()
    assert job.wait() == 85
    job.start("bin/model", "fatal", ranks=RANKS, nodes=2, flags=flags)
    await_checkpoint(job)
    agents = processes.children(job.launchers[1].pid)
    job.wait_until(lambda: sum(processes.has_open(pid, model.library) for pid in agents) == 2, "the library to be kept")
    model.build_library(2, model.library)
    job.kill_rank(1)
    job.wait_until(lambda: "Rolling all ranks back" in job.stderr, "a rollback")
    model.finish()
    assert job.launchers[1].returncode == 0


@protected
def test_a_protected_rank_makes_no_file_beside_its_plugins(model):
    """A node that was lost in the midst of that would end the job."""
    (model.job.folder / "spy.c").write_text("""
        #define _GNU_SOURCE
        #include <errno.h>
        #include <fcntl.h>
        #include <stdio.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int open(const char* path, int flags, ...) {
          if ((flags & O_TMPFILE) != O_TMPFILE) return syscall(SYS_open, path, flags, 0666);
          return errno = EOPNOTSUPP, -1;  /* As on NFS. */
        }
        int mkostemp(char* path, int flags) { return printf("made %s\\n", path), -1; }""")
    compile_program(model, "plugin_list", "spy.c", "-rdynamic")
    name_plugins(model, "./plugin.so")
    model.start("./plugin_list", flags=PROTECT)
    assert model.finish() == 0 and "made" not in model.job.stdout


def test_a_later_rank_may_open_a_new_plugin_without_a_module_of_the_systems(model):
    name_plugins(model, [*Path("/usr/lib").glob("x86_64*/gconv/UTF-16.so"), "/usr/lib64/gconv/UTF-16.so"][0])
    ranks = model.start("./plugin_list", flags=RESTART)
    model.build_library(2, model.job.folder / "kernel.so")
    name_plugins(model, "./kernel.so")
    kill(ranks[1])
    assert_runs_again(model)


def test_a_worker_may_open_a_plugin_that_its_parent_has_just_compiled(model):
    (model.job.folder / "farm.c").write_text("""
        #include <dlfcn.h>
        #include <mpi.h>
        #include <stdlib.h>
        int main(int count, char** words) {
          MPI_Comm other;
          MPI_Init(&count, &words);
          MPI_Comm_get_parent(&other);
          if (!dlopen(other == MPI_COMM_NULL ? "./plugin.so" : "./kernel.so", RTLD_NOW)) return 8;
          if (other == MPI_COMM_NULL) {
            if (system("sleep 0.1; echo 'int answer;' | cc -shared -xc - -o kernel.so; sleep 0.1") != 0) return 9;
            MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
          }
          return MPI_Barrier(other) || MPI_Finalize();
        }""")
    subprocess.run([tool("mpicc"), "farm.c", "-ldl", "-o", "farm"], cwd=model.job.folder, check=True)
    assert model.job.start("./farm").wait() == 0


def test_a_worker_that_repeats_its_task_must_find_the_same_build(model):
    job = model.job
    compile_program(model, "farm")
    model.build_library(1, job.folder / "solver-3f9a.so")
    (job.folder / "task.0").symlink_to("solver-3f9a.so")
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    job.start("./farm", flags=RESTART).wait_for_output("^done")
    model.build_library(2, job.folder / "solver-c07e.so")
    (job.folder / "task.0").unlink()
    (job.folder / "task.0").symlink_to("solver-c07e.so")
    kill(job.records("running")[0])
    job.wait_until(lambda: not job.running() or len(job.records("done")) == 2, "the job to end, or the task to be repeated")
    assert model.finish() == 127 and "solver-c07e.so" in job.stderr


def test_workers_may_open_new_plugins_after_a_restart(model):
    def add_task(number):
        model.build_library(10 + number, job.folder / "draft")
        (job.folder / "draft").rename(job.folder / f"task.{number}")

    compile_program(model, "farm")
    job = model.job.start("./farm", flags=RESTART)
    job.wait_for_output("^running .*\n")
    add_task(0)
    job.wait_for_output("^done")
    kill(job.records("running")[0])
    add_task(1)
    job.wait_for_output("^done task=1")
    assert model.finish() == 0


@pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")
def test_a_plugin_among_the_systems_libraries_is_judged_as_any_other(model):
    folder, place = model.job.folder / "system", "/usr/lib/locale"
    compile_program(model, "plugin_user")
    for build in 1, 2:
        model.build_library(build, folder / f"solver.so.{build}")
    (folder / "solver.so").symlink_to("solver.so.1")
    ranks = model.start("./plugin_user", f"{place}/solver.so", "early_close", flags=RESTART,
                        under=["unshare", "--mount", "sh", "-c", f'mount --bind system {place} && exec "$@"', "sh"])
    (folder / "solver.so").unlink()
    (folder / "solver.so").symlink_to("solver.so.2")
    kill(ranks[1])
    assert_ends_naming(model, "solver.so.2")


@protected
def test_what_is_installed_after_a_checkpoint_is_not_a_restored_ranks_own_output(model):
    job = model.job
    name_plugins(model, "./plugin.so", go=False)
    flags = ["--protect", "--checkpoint-every", "1h", "--protect-ignore", "go", "--protect-ignore", "stop",
             *(word for rank in range(RANKS) for word in ("--same-files", f"plugins.{rank}"))]
    job.start("./plugin_list", ranks=RANKS, flags=flags).wait_for_output("^waiting", count=RANKS)
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "go").touch()
    ranks = model.wait_until_running()
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    model.build_library(2, job.folder / "solver-c07e.so")
    name_plugins(model, "./solver-c07e.so", go=False)
    time.sleep(0.1)
    kill(ranks[1])
    assert_ends_naming(model, "solver-c07e.so")


@protected
def test_what_was_made_before_the_checkpoint_still_is(model):
    job = model.job
    name_plugins(model, "./plugin.so", go=False)
    flags = ["--protect", "--checkpoint-every", "1h", "--protect-ignore", "go", "--protect-ignore", "stop"]
    job.start("./plugin_list", ranks=RANKS, flags=flags).wait_for_output("^waiting", count=RANKS)
    time.sleep(0.05)
    model.build_library(2, job.folder / "made.so")
    name_plugins(model, "./made.so", "./plugin.so", go=False)
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "go").touch()
    kill(model.wait_until_running()[1])
    assert_runs_again(model)


@pytest.mark.parametrize("has_log", [False, True])
def test_a_plugins_own_search_path_does_not_make_it_pass_for_moved(model, has_log):
    for number, case in enumerate("ab"):
        model.build_library(10 + number, model.job.folder / case / "plugin.so")
        subprocess.run(["patchelf", "--set-rpath", "$ORIGIN", model.job.folder / case / "plugin.so"], check=True)
    name_plugins(model, "a/plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    if has_log:
        (model.job.folder / "b/log").touch()
    name_plugins(model, "b/plugin.so")
    kill(ranks[1])
    assert_ends_naming(model, "/b/") if has_log else assert_runs_again(model)


def build_package(model, name, *, kernel=None):
    """Its plugin needs libkernel.so, which it looks for beside itself and then in base/."""
    folder = model.job.folder
    model.build_library(1, folder / name / "plugin.so")
    subprocess.run(["patchelf", "--set-rpath", f"$ORIGIN:{folder}/base", folder / name / "plugin.so"], check=True)
    subprocess.run(["patchelf", "--add-needed", "libkernel.so", folder / name / "plugin.so"], check=True)
    if kernel:
        model.build_library(kernel, folder / name / "libkernel.so")


def test_a_new_release_of_a_package_may_not_bring_a_library_that_it_used_to_find_elsewhere(model):
    folder = model.job.folder
    model.build_library(10, folder / "base/libkernel.so")
    build_package(model, "package")
    build_package(model, "staged", kernel=11)
    name_plugins(model, "package/plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    subprocess.run("mv package old; mv staged package; touch package/log", shell=True, cwd=folder, check=True)
    kill(ranks[1])
    assert_ends_naming(model, "libkernel.so")


@pytest.mark.parametrize("has_log", [False, True])
def test_a_package_that_is_new_to_the_rank_may_have_libraries_of_its_own(model, has_log):
    build_package(model, "a", kernel=10)
    build_package(model, "b", kernel=11)
    name_plugins(model, "a/plugin.so")
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)
    if has_log:
        (model.job.folder / "b/log").touch()
    name_plugins(model, "b/plugin.so")
    kill(ranks[1])
    assert_ends_naming(model, "/b/") if has_log else assert_runs_again(model)


@pytest.mark.parametrize("others", [[], ["./plugin.so"]], ids=["alone", "beside another"])
def test_the_programs_own_folder_may_get_output(model, others):
    folder = model.job.folder
    compile_program(model, "plugin_list", "-Wl,-rpath,$ORIGIN/lib")
    model.build_library(10, folder.parent / f"{folder.name}-site" / "solver.so")
    model.build_library(11, folder / "lib/solver.so")
    name_plugins(model, *others, folder.parent / f"{folder.name}-site" / "solver.so")
    time.sleep(0.05)
    ranks = model.start("./plugin_list", flags=RESTART)
    time.sleep(0.05)
    (folder / "output").touch()
    name_plugins(model, *others, "lib/solver.so")
    kill(ranks[1])
    assert_runs_again(model)


@pytest.mark.parametrize("kernel", [11, None], ids=["with a library", "without"])
def test_a_new_release_of_the_working_folder_is_judged_as_any_package_is(model, kernel):
    folder = model.job.folder
    model.build_library(10, folder / "base/libkernel.so")
    build_package(model, "package")
    build_package(model, "staged", kernel=kernel)
    for release in ("package", "staged"):
        for name in ("go", "stop", *(f"plugins.{rank}" for rank in range(RANKS))):
            (folder / release / name).symlink_to(folder / name)
    name_plugins(model, folder / "package/plugin.so")
    time.sleep(0.05)  # More than the resolution of a file's stamps.
    ranks = model.start("sh", "-c", "cd package && exec ../plugin_list", flags=RESTART)
    time.sleep(0.05)
    subprocess.run("mv package old; mv staged package; touch package/log", shell=True, cwd=folder, check=True)
    kill(ranks[1])
    assert_ends_naming(model, "libkernel.so") if kernel else assert_runs_again(model)


@pytest.mark.parametrize("others, status", [("1", 127), ("1|2", 0)], ids=["the spare lacks it", "the spare has it"])
def test_a_rank_that_moves_must_find_its_own_build_of_a_library(model, others, status):
    job = model.job
    model.build_library(3, model.library)  # The first build has the plugin's bytes.
    model.build_library(2, job.folder / "other" / model.library.name)
    job.plan("bin/model", ranks=RANKS, nodes=3, flags=["--spare-nodes", 1])
    for node in range(3):
        job.start_node(node, env={"LD_LIBRARY_PATH": str(job.folder / ("other" if str(node) in others else "lib"))})
    ranks = model.wait_until_running()
    time.sleep(0.1)  # The nodes are due to tell of their builds by then, and a repair makes sure that they have.
    kill(ranks[0])
    model.wait_until_running()
    job.kill_nodes(1)
    job.wait_until(lambda: not job.running() or len(job.records("running")) == 3 * RANKS, "the job to end, or to run again")
    assert model.finish() == status and ("libphysics.so is another build" in job.stderr) == (status != 0)
    assert len({(record["rank"], record["builds"]) for record in job.records("running")}) == RANKS
