"""A job's files change while it runs. It finishes on the old code, or ends and says why."""

import os
import shutil
import signal
import subprocess
import sys

import pytest
from harness import BUILD, processes
from rebuilding import RANKS, SOURCES, Model

OLD = {"1.1.1"}
WRAPPERS = {
    "alone": [],
    "nice": ["nice"],
    "shell": ["sh", "-c", 'cd . && "$0"'],
    "closes_descriptors": [sys.executable, "-c", "import subprocess, sys; sys.exit(subprocess.call(sys.argv[1:]) % 256)"],
}


@pytest.fixture
def model(job):
    return Model(job)


def relink(model):
    model.build_library(2, model.library)
    model.build_program(2, model.program)


def kill(record):
    os.kill(record["pid"], signal.SIGKILL)


def assert_finishes_on_the_old_code(model):
    ranks = model.wait_until_running()
    assert (model.finish(), model.builds()) == (0, OLD)
    return ranks


def assert_ends_naming(model, name):
    assert model.job.wait() == 127
    (line,) = [line for line in model.job.stderr.splitlines() if "the code that the job began with" in line]
    assert name in line and model.builds() == OLD


@pytest.mark.parametrize("wrapper", WRAPPERS)
def test_a_replacement_runs_the_old_program_and_library(model, wrapper):
    ranks = model.start(*WRAPPERS[wrapper], "bin/model")
    relink(model)
    for _ in range(2):
        dead = ranks[3]
        kill(dead)
        ranks = model.wait_until_running()
        pid = ranks[3]["pid"]
        assert pid != dead["pid"]
        assert (ranks[3]["name"], processes.read(pid, "comm")) == ("bin/model", "model\n")
        assert os.readlink(f"/proc/{pid}/exe") == os.readlink(f"/proc/{ranks[0]['pid']}/exe")
    assert (model.finish(), model.builds()) == (0, OLD)


def test_the_new_build_is_what_a_new_job_gets(model):
    relink(model)
    model.start()
    assert (model.finish(), model.builds()) == (0, {"2.2.1"})


def test_files_without_a_build_id_are_kept_too(job):
    model = Model(job, link_flags=["-Wl,--build-id=none"])
    ranks = model.start()
    relink(model)
    kill(ranks[0])
    assert_finishes_on_the_old_code(model)


def test_a_library_may_need_much_static_thread_local_storage(model):
    folder = model.job.folder
    (folder / "tls.c").write_text("__thread char cache[1 << 16]; char* own_cache(void) { return cache; }")
    subprocess.run(["cc", "-shared", "-fPIC", "-ftls-model=initial-exec", "tls.c", "-o", "tls.so"], cwd=folder, check=True)
    model.link_flags = ["-Wl,--no-as-needed", folder / "tls.so"]
    model.build_program(1, model.program)
    ranks = model.start()
    relink(model)
    kill(ranks[1])
    assert_finishes_on_the_old_code(model)


def test_the_files_may_be_removed_with_their_folders(model):
    ranks = model.start()
    shutil.rmtree(model.program.parent)
    shutil.rmtree(model.library.parent)
    kill(ranks[1])
    assert_finishes_on_the_old_code(model)


@pytest.mark.parametrize("wrapper", ["alone", "nice"])
def test_a_link_may_be_turned_to_another_build(model, wrapper):
    link = model.job.folder / "current"
    link.symlink_to("bin")
    ranks = model.start(*WRAPPERS[wrapper], "current/model")
    model.build_program(2, model.job.folder / "next" / "model")
    link.unlink()
    link.symlink_to("next")
    kill(ranks[1])
    assert_finishes_on_the_old_code(model)


@pytest.mark.parametrize("wrapper", ["alone", "shell"])
def test_a_spare_has_the_old_code_though_it_never_ran_it(model, wrapper):
    model.start(*WRAPPERS[wrapper], "bin/model", nodes=3, flags=["--spare-nodes", 1])
    spare = model.job.agent_pid(2)
    model.job.wait_until(lambda: processes.has_open(spare, model.library), "the spare to hear of the library")
    relink(model)
    model.job.kill_nodes(1)
    assert assert_finishes_on_the_old_code(model)[3]["node"] == 2


def test_a_restart_runs_the_old_code(model):
    ranks = model.start("bin/model", "fatal", flags=["--max-restarts", 1])
    relink(model)
    kill(ranks[2])
    assert_finishes_on_the_old_code(model)
    assert len(model.job.events("restart")) > 0


def test_tocsin_itself_may_be_removed(model, tmp_path):
    job, copy = model.job, tmp_path / "tocsin"
    shutil.copytree(BUILD / "lib", copy / "lib", symlinks=True)
    (copy / "bin").mkdir()
    shutil.copy(BUILD / "bin" / "tocsin", copy / "bin")
    job.launch(copy / "bin" / "tocsin", "run", "-n", RANKS, "--local-nodes", 2, "bin/model")
    ranks = model.wait_until_running()
    shutil.rmtree(copy)
    kill(ranks[1])
    replacement = model.wait_until_running()[1]["pid"]
    assert f"{copy}/lib/libmpi.so.12 (deleted)" in processes.read(replacement, "maps")
    assert model.finish() == 0


def test_a_library_that_was_written_in_place_ends_the_job(model):
    ranks = model.start()
    with model.library.open("ab") as library:  # In a way that does not crash the ranks that run.
        library.write(b"more")
    kill(ranks[1])
    assert_ends_naming(model, "libphysics.so has been written to")


def test_another_library_earlier_in_the_search_path_ends_the_job(model):
    first = model.job.folder / "first"
    first.mkdir()
    ranks = model.start(env={"LD_LIBRARY_PATH": str(first)})
    model.build_library(2, first / "libphysics.so")
    kill(ranks[1])
    assert_ends_naming(model, "first/libphysics.so")


def test_a_wrapper_that_finds_another_program_ends_the_job(model):
    ranks = model.start("sh", "-c", "exec $(ls bin/* | tail -1)")
    model.build_program(2, model.program.with_name("model2"))
    kill(ranks[1])
    assert_ends_naming(model, "bin/model2")


@pytest.mark.parametrize("arguments", [[], ["fatal"]], ids=["repair", "restart"])
def test_a_rebuilt_plugin_ends_the_job(model, arguments):
    ranks = model.start("bin/model", *arguments, flags=["--max-restarts", 1])
    model.build_library(2, model.plugin)
    kill(ranks[1])
    assert_ends_naming(model, "plugin.so")


@pytest.mark.parametrize("folder", ["$(mktemp -d cache.XXXXXX)", "cache.$TOCSIN_RANK"], ids=["new_path", "same_path"])
def test_a_program_may_compile_and_load_libraries_as_it_runs(model, folder):
    compile_it = f"cc -shared -fPIC -DBUILD=$$ {SOURCES}/library.c -o $d/kernel.so"
    ranks = model.start(env={"MAKE_PLUGIN": f"d={folder}; mkdir -p $d && {compile_it} && echo $d/kernel.so"})
    for victim in (1, 2):
        kill(ranks[victim])
        ranks = model.wait_until_running()
    assert (model.finish(), model.builds()) == (0, OLD)


def test_plugins_in_two_folders_may_have_one_name(model):
    """As the extension modules of two Python packages may."""
    model.build_library(2, model.job.folder / "package" / "plugin.so")
    ranks = model.start(env={"MAKE_PLUGIN": '[ -e again.$TOCSIN_RANK ] && echo package/plugin.so || echo ./plugin.so'})
    (model.job.folder / "again.1").touch()
    kill(ranks[1])
    assert_finishes_on_the_old_code(model)


def test_the_program_may_be_run_by_the_dynamic_linker(model):
    kill(model.start("/lib64/ld-linux-x86-64.so.2", "bin/model")[1])
    assert_finishes_on_the_old_code(model)


def test_a_container_may_have_other_files_at_the_same_paths(model):
    container = ["unshare", "--map-root-user", "--mount"]
    if subprocess.run([*container, "true"], check=False).returncode != 0:
        pytest.skip("no mount namespace can be made here")
    shutil.copytree(model.library.parent, model.job.folder / "image")
    model.build_library(2, model.library)
    kill(model.start(*container, "sh", "-c", "mount --bind image lib && exec bin/model")[1])
    assert_finishes_on_the_old_code(model)


def test_what_a_replacement_runs_gets_the_new_files(model):
    folder = model.job.folder
    (folder / "tool.c").write_text("int library_build(void); int main(void) { return library_build(); }")
    subprocess.run(["cc", "tool.c", "-Llib", "-lphysics", f"-Wl,-rpath,{folder}/bin/../lib", "-o", "tool"],
                   cwd=folder, check=True)
    ranks = model.start(env={"MAKE_PLUGIN": "./tool; echo $? > tool.$TOCSIN_RANK; echo ./plugin.so"})
    relink(model)
    kill(ranks[1])
    assert_finishes_on_the_old_code(model)
    assert [(folder / f"tool.{rank}").read_text() for rank in range(RANKS)] == ["2\n"] * RANKS


@pytest.mark.parametrize("interpreter", [[], ["sh"]], ids=["executed", "interpreted"])
def test_an_edited_script_ends_the_job_and_a_touched_one_does_not(model, interpreter):
    script = model.job.folder / "run.sh"
    script.write_text("#!/bin/sh\nexec bin/model\n")
    script.chmod(0o755)
    ranks = model.start(*interpreter, "./run.sh")
    subprocess.run(["touch", "-d", "tomorrow", script], check=True)
    kill(ranks[1])
    ranks = model.wait_until_running()
    script.write_text("#!/bin/sh\nexec bin/model fatal\n")
    kill(ranks[1])
    assert_ends_naming(model, "run.sh")


def test_a_replacement_has_the_local_rank_of_the_dead(model):
    before = model.start(nodes=3, flags=["--spare-nodes", 1])
    kill(before[1])
    model.wait_until_running()
    model.job.kill_nodes(1)
    after = assert_finishes_on_the_old_code(model)
    assert [after[rank]["local_rank"] for rank in range(RANKS)] == [0, 1, 0, 1]
