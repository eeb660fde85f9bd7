"""What one build has stored is resumed after another has been installed (promise 23)."""

import os
import re
import shutil
import signal
import subprocess

import pytest
from harness import HAS_ROOT, processes, program, tool
from harness.job import BUILD, ROOT
from protecting import needs_images, tocsin

pytestmark = needs_images

# Made by scripts/build-release.
RELEASE = ROOT / os.environ.get("TOCSIN_RELEASE", "build-release")
LATER_NAMES = ["0.3.0", "0.3.1", "0.4.0-rc"]
LATER_RELEASES = [RELEASE / name for name in LATER_NAMES]
RELEASE_0_3 = LATER_RELEASES[0]
for_each_release = pytest.mark.parametrize("release", [RELEASE, *LATER_RELEASES], ids=["0.2.0", *LATER_NAMES])
needs_release = pytest.mark.skipif(not (RELEASE / "bin/mpiexec").exists(), reason="scripts/build-release has not been run")

ON_DISK = ["-n", 2, "--local-nodes", 2, "--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"]
STEPS = ["0:echo one >> log", "@a", "0:echo two >> log", "@b", "1:echo three >> log"]
NOBODY = 65534
KEEPS_RUNTIME = {"TOCSIN_KEEP_RUNTIME": "1"}


def install(build, prefix):
    """Replaces what is there, as a package manager would."""
    shutil.rmtree(prefix, ignore_errors=True)
    shutil.copytree(build / "lib", prefix / "lib", symlinks=True)
    (prefix / "bin").mkdir()
    shutil.copy(build / "bin/tocsin", prefix / "bin")
    (prefix / "bin/mpiexec").symlink_to("tocsin")


def install_another_build(prefix):
    """Its programs and libraries have other build IDs, so no image of this build fits them."""
    install(BUILD, prefix)
    for path in [prefix / "bin/tocsin", *(prefix / "lib").glob("lib*")]:
        if not path.is_symlink():
            notes = subprocess.run(["readelf", "--notes", path], capture_output=True, text=True).stdout
            build_id = bytes.fromhex(notes.split("Build ID:")[1].split()[0])
            path.write_bytes(path.read_bytes().replace(build_id, build_id[::-1]))


def contents(folder):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in folder.rglob("*")
            if not path.name.startswith(("out.", "err."))}


@pytest.fixture
def prefix(tmp_path):
    yield tmp_path / "tocsin"
    shutil.rmtree(tmp_path / "tocsin", ignore_errors=True)


class Model:
    """A program behind a script, and linked with no search path of its own, like one from a package."""

    def __init__(self, job):
        self.job = job
        source = next((ROOT / "tests/programs").glob("file_steps.*"))
        subprocess.run(["c++", source, "-I", BUILD / "include", "-L", BUILD / "lib", "-lmpi", "-o", job.folder / "model"], check=True)

    def start(self, mpiexec, *flags, env=KEEPS_RUNTIME, **options):
        (self.job.folder / "events.jsonl").unlink(missing_ok=True)
        return self.job.launch(mpiexec, *ON_DISK, "--events", "events.jsonl", *flags, "sh", "-c", './model "$@"; exit', "sh", *STEPS,
                               env=env, **options)

    def stop_at(self, gate, mpiexec, *flags, **options):
        launcher = self.start(mpiexec, *flags, **options)
        self.job.wait_for_output(f"^at {gate}")
        launcher.terminate()
        assert self.job.wait_for_exit(launcher) == 85
        (self.job.folder / gate).touch()

    def finish(self, mpiexec, *flags, **options):
        (self.job.folder / "b").touch()
        assert self.job.wait_for_exit(self.start(mpiexec, *flags, **options)) == 0
        assert processes.text_of(self.job.folder / "log") == "one\ntwo\nthree\n"
        assert self.job.stdout.count("at a") == 1


@pytest.fixture
def model(job):
    yield Model(job)
    shutil.rmtree(job.folder / "saved/.tocsin-runtime", ignore_errors=True)


def test_a_run_outlives_an_upgrade_in_place(job, model, prefix):
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec")
    install_another_build(prefix)
    model.stop_at("b", prefix / "bin/mpiexec")
    shutil.rmtree(prefix)
    model.finish(tool("mpiexec"))
    assert job.stderr.count("begun by another build") == 1
    assert not (job.folder / "saved/.tocsin-runtime").exists()


@pytest.mark.parametrize("build", [BUILD, *(pytest.param(release, marks=needs_release) for release in LATER_RELEASES)],
                         ids=["this build", *LATER_NAMES])
def test_a_library_that_a_save_had_open_is_no_input_of_the_run(job, model, prefix, build):
    """A save has each library open for a moment, with these flags. Here one stays so, whenever the tracer looks."""
    install(build, prefix)
    with open(os.open(prefix / "lib/libtocsin-preload.so", os.O_RDONLY | os.O_DSYNC | os.O_ASYNC)) as library:
        model.stop_at("a", prefix / "bin/mpiexec", pass_fds=[library.fileno()])
    install_another_build(prefix)
    model.finish(prefix / "bin/mpiexec")


def test_so_does_it_the_same_build_when_that_is_stripped(job, model, prefix):
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec")
    subprocess.run(["strip", *(path for path in prefix.glob("lib/*.so*") if not path.is_symlink())], check=True)
    model.finish(prefix / "bin/mpiexec")


@pytest.mark.parametrize("is_moved", [False, True], ids=["in place", "moved"])
def test_a_run_that_was_handed_over_still_survives_a_crash(job, model, prefix, is_moved):
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec")
    install_another_build(prefix)
    launcher = model.start(prefix / "bin/mpiexec")
    job.wait_for_output("^at b")
    assert tocsin(job, "checkpoint").returncode == 0
    if is_moved:
        (job.folder / "saved").rename(prefix / "moved")
    os.kill(job.events("start")[-1]["pid"], signal.SIGKILL)
    job.wait_until(lambda: job.events("rollback"), "the rollback")
    (job.folder / "b").touch()
    assert job.wait_for_exit(launcher) == 0 and processes.text_of(job.folder / "log") == "one\ntwo\nthree\n"


def test_a_run_without_a_copy_goes_on_under_its_own_installation(job, model, prefix):
    model.stop_at("a", tool("mpiexec"), env={"TOCSIN_KEEP_RUNTIME": "0"})
    assert not (job.folder / "saved/.tocsin-runtime").exists()
    install_another_build(prefix)
    model.finish(prefix / "bin/mpiexec")
    assert f"goes on under that one, in {BUILD.resolve()}\n" in job.stderr


@pytest.mark.parametrize("opened", ["saved", "saved/.tocsin-runtime/lib", "saved/.tocsin-runtime/lib/libmpi.so.12"])
def test_a_copy_that_others_can_write_is_not_run(job, model, prefix, opened):
    model.stop_at("a", tool("mpiexec"))
    install_another_build(prefix)
    (job.folder / opened).chmod(0o775)
    assert job.wait_for_exit(model.start(prefix / "bin/mpiexec")) == 1
    assert "writable by nobody else" in job.stderr and "goes on under" not in job.stderr


def let_in(path, how):
    if how == "everybody":
        return path.chmod(0o777)
    if not HAS_ROOT:
        pytest.skip("acting as another user needs root")
    os.chown(path, *{"its owner": (NOBODY, NOBODY), "its group": (-1, NOBODY)}[how])
    path.chmod(0o775)


@pytest.mark.parametrize("how", ["everybody", "its owner", "its group"])
def test_nor_is_one_below_a_folder_in_which_others_could_replace_it(job, model, prefix, how):
    (above := job.folder / "above").mkdir()
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec", "--checkpoint-dir", "above/saved")
    install_another_build(prefix)
    let_in(above, how)
    job.wait_for_exit(model.start(prefix / "bin/mpiexec", "--checkpoint-dir", "above/saved"))
    assert "goes on under" not in job.stderr and f"move that folder out of {above}" in job.stderr
    (above / "saved").rename(job.folder / "saved")
    model.finish(prefix / "bin/mpiexec")


def test_but_one_below_a_projects_folder_is(job, model, prefix):
    (project := job.folder / "project").mkdir()
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec", "--checkpoint-dir", "project/saved")
    install_another_build(prefix)
    os.chown(project, NOBODY if HAS_ROOT else -1, os.getegid())
    project.chmod(0o2775)
    model.finish(prefix / "bin/mpiexec", "--checkpoint-dir", "project/saved")


@needs_release
@pytest.mark.parametrize("release, part, how", [(RELEASE, "..", "its owner"), (RELEASE, "lib/libmpi.so.12", "everybody"),
                                                (RELEASE_0_3, "..", "everybody"), (RELEASE_0_3, "lib", "its group")])
def test_an_installation_that_others_can_change_is_not_run(job, model, prefix, release, part, how):
    install(release, installation := prefix / "old")
    model.stop_at("a", installation / "bin/mpiexec", env={"TOCSIN_KEEP_RUNTIME": "0"})
    let_in(changed := (installation / part).resolve(), how)
    assert job.wait_for_exit(model.start(tool("mpiexec"))) == 1
    assert f"another user can change {changed}." in job.stderr and "goes on under" not in job.stderr


@pytest.mark.parametrize("record", [b"", bytes(200), b"Tocsin check"], ids=["empty", "zeros", "cut"])
def test_a_blank_record_is_damage_and_not_a_run_of_the_first_release(job, record):
    (job.folder / "saved").mkdir(mode=0o700)
    (job.folder / "saved/.tocsin-job").write_bytes(record)
    assert job.wait_for_exit(job.launch(tool("mpiexec"), *ON_DISK, "true")) == 1
    assert "is damaged" in job.stderr and "0.2.0" not in job.stderr


def test_a_folder_of_an_unknown_format_is_named_and_left_alone(job):
    (job.folder / "saved").mkdir(mode=0o700)
    (job.folder / "saved/.tocsin-job").write_text(
        "Tocsin checkpoint folder, format 99\nrelease 9.0.0\nbuild 0123456789abcdef\ninstallation /opt/nine\nwhatever follows\n")
    before = contents(job.folder)
    assert job.wait_for_exit(job.launch(tool("mpiexec"), *ON_DISK, "true")) == 1
    assert "begun by Tocsin 9.0.0" in job.stderr and "in /opt/nine" in job.stderr and contents(job.folder) == before


@needs_release
@pytest.mark.parametrize("name", ["tocsin", "with a blank"])
def test_a_run_of_the_last_release_is_handed_over_to_that(job, model, tmp_path, name):
    install(RELEASE, tmp_path / name)
    model.stop_at("a", tmp_path / name / "bin/mpiexec")
    model.finish(tool("mpiexec"), "--compare-variables", "old", "--if-finished=error")
    shutil.rmtree(tmp_path / name)
    assert [job.wait_for_exit(model.start(tool("mpiexec"), "--if-finished", action)) for action in ("error", "skip")] == [1, 0]
    assert job.stderr.count("has already finished") == 2


@needs_release
def test_if_the_last_release_has_been_replaced_its_run_waits_for_it(job, model, prefix):
    install(RELEASE, prefix)
    model.stop_at("a", prefix / "bin/mpiexec")
    install(BUILD, prefix)
    (job.folder / "events.jsonl").unlink()
    before = contents(job.folder)
    assert job.wait_for_exit(model.start(prefix / "bin/mpiexec")) == 1
    assert "begun by Tocsin 0.2.0" in job.stderr and f"Install it in {prefix}," in job.stderr and contents(job.folder) == before
    install(RELEASE, prefix)
    model.finish(tool("mpiexec"))


@needs_release
def test_the_last_release_refuses_a_newer_folder(job, model):
    model.stop_at("a", tool("mpiexec"))
    assert job.wait_for_exit(model.start(RELEASE / "bin/mpiexec")) == 1 and "belongs to another job" in job.stderr
    model.finish(tool("mpiexec"))


@needs_release
@pytest.mark.parametrize("release", LATER_RELEASES, ids=LATER_NAMES)
def test_a_run_of_0_3_or_later_is_handed_over_to_its_copy(job, model, prefix, release):
    install(release, prefix)
    model.stop_at("a", prefix / "bin/mpiexec")
    install(BUILD, prefix)
    model.finish(prefix / "bin/mpiexec")
    assert re.search(rf"{release.name.removesuffix('-rc')} ha\w+ known wrong answers", job.stderr)


@needs_release
def test_a_new_host_goes_on_under_the_copy_that_it_is_given(job, model, prefix):
    def start_hosts(hosts=(0, 1, 2)):
        flags = ["-n", 3, "--hosts", ",".join(job.hosts), "--key-file", job.folder / "key", "--wdir", job.folder, "--protect",
                 "--checkpoint-every", "1h", "--checkpoint-dir", "saved"]
        return [job.launch("env", "-C", f"host{host}", prefix / "bin/mpiexec", *flags, "--node-index", host, job.folder / "model", *STEPS,
                           env=KEEPS_RUNTIME) for host in hosts]

    job.plan(ranks=3, nodes=3)
    for host in range(3):
        (job.folder / f"host{host}").mkdir()
    install(RELEASE_0_3, prefix)
    launchers = start_hosts()
    job.wait_for_output("^at a")
    stop = job.launch(prefix / "bin/tocsin", "checkpoint", "--stop", "--key-file", "key", "--hosts", job.hosts[0], "--timeout", "1m")
    assert [job.wait_for_exit(launcher) for launcher in [stop, *launchers]] == [0, 85, 85, 85]
    install(BUILD, prefix)
    shutil.rmtree(new_folder := job.folder / "host2/saved")
    for gate in "ab":
        (job.folder / gate).touch()
    assert [job.wait_for_exit(launcher) for launcher in start_hosts([0, 2])] == [1, 1] and not list(new_folder.iterdir())
    assert job.wait_for_exit(job.launch("cp", "-a", "host0/saved/.tocsin-runtime", new_folder)) == 0
    assert [job.wait_for_exit(launcher) for launcher in start_hosts()] == [0] * 3
    assert processes.text_of(job.folder / "log") == "one\ntwo\nthree\n"
    for host in range(3):
        shutil.rmtree(job.folder / f"host{host}")


@needs_release
@for_each_release
def test_this_releases_tools_reach_a_job_that_runs_under_another(job, model, release):
    launcher = model.start(release / "bin/mpiexec", env={"TOCSIN_KEEP_RUNTIME": "0"})
    job.wait_for_output("^at a")
    assert "2 ranks" in tocsin(job, "status").stdout
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait_for_exit(launcher) == 85


@needs_release
@for_each_release
def test_a_finished_run_is_not_held_to_what_its_release_did_not_record(job, release):
    def run(*command):
        return job.wait_for_exit(job.launch("sh", "-c", 'exec "$@" 3<input', "sh", *command, *ON_DISK, "true", env={"SSH_FIELD": "zeta"}))

    (job.folder / "input").write_text("one")
    assert run(release / "bin/mpiexec") == 0
    assert run(tool("mpiexec"), "--if-finished", "skip") == 0 and "already finished" in job.stderr


def plant_libraries(job):
    """The dynamic linker complains of these if it splits the path run:40 or run;40."""
    (job.folder / "run").mkdir()
    (job.folder / "run/libc.so.6").write_text("not a library")


@pytest.mark.parametrize("folder", ["run:40", "run;40"])
def test_the_path_of_a_kept_copy_is_not_split(job, model, prefix, folder):
    install(BUILD, prefix)
    model.stop_at("a", prefix / "bin/mpiexec", "--checkpoint-dir", folder)
    install_another_build(prefix)
    plant_libraries(job)
    model.finish(prefix / "bin/mpiexec", "--checkpoint-dir", folder)
    assert "ld.so" not in job.stderr


@needs_release
def test_a_copy_of_0_3_which_would_split_its_path_runs_once_it_is_moved(job, model, prefix):
    install(RELEASE_0_3, prefix)
    model.stop_at("a", prefix / "bin/mpiexec", "--checkpoint-dir", "run:40")
    install(BUILD, prefix)
    plant_libraries(job)
    assert job.wait_for_exit(model.start(prefix / "bin/mpiexec", "--checkpoint-dir", "run:40")) == 1
    assert "move that folder" in job.stderr and "goes on under" not in job.stderr
    (job.folder / "run:40").rename(job.folder / "saved")
    model.finish(prefix / "bin/mpiexec")


def test_a_piped_host_file_is_passed_on(job, prefix):
    piped = ["bash", "-c", 'exec "$@" 9< <(echo localhost)', "bash"]
    command = ["--hostfile", "/dev/fd/9", "--protect", "--checkpoint-dir", "saved", program("file_steps"), "@a"]
    first = job.launch(*piped, tool("mpiexec"), *command)
    job.wait_for_output("^at a")
    first.terminate()
    assert job.wait_for_exit(first) == 85
    (job.folder / "a").touch()
    install_another_build(prefix)
    assert job.wait_for_exit(job.launch(*piped, prefix / "bin/mpiexec", *command)) == 0 and "goes on under" in job.stderr


def test_a_run_whose_programs_are_in_a_file_is_handed_over(job, prefix):
    (job.folder / "programs").write_text(f"-n 1 {program('file_steps')} @a\n" * 2)
    command = ["--protect", "--checkpoint-dir", "saved", "--app", "programs"]
    first = job.launch(tool("mpiexec"), *command)
    job.wait_for_output("^at a")
    first.terminate()
    assert job.wait_for_exit(first) == 85
    (job.folder / "a").touch()
    install_another_build(prefix)
    assert job.wait_for_exit(job.launch(prefix / "bin/mpiexec", *command)) == 0 and job.stdout.count("at a") == 1


@needs_release
@for_each_release
@pytest.mark.parametrize("flags, array", [([], ""), (["-x", "A=1 2", "--wdir=.", "-genv", "B", "3"], "7")], ids=["plain", "flags"])
def test_the_batch_script_finds_the_run_that_a_releases_script_began(job, model, release, flags, array):
    def submit(source, build, *more):
        return job.launch("bash", source / "examples/protect.sbatch", "-n", 2, *more, *flags, "./model", *STEPS, env={
            "PATH": f"{build}/bin:{os.environ['PATH']}", "SLURM_ARRAY_JOB_ID": array, "SLURM_ARRAY_TASK_ID": array})

    first = submit(release, release)
    job.wait_for_output("^at a")
    processes.send([first.pid, *processes.children(first.pid)], signal.SIGTERM)
    assert job.wait_for_exit(first) == 85
    for gate in "ab":
        (job.folder / gate).touch()
    assert job.wait_for_exit(submit(ROOT, BUILD, "--oversubscribe")) == 0
    assert processes.text_of(job.folder / "log") == "one\ntwo\nthree\n" and len(list(job.folder.glob("checkpoints-*"))) == 1


@needs_release
def test_the_last_release_is_not_given_a_case_that_it_cannot_tell_apart(job, model):
    model.stop_at("a", RELEASE / "bin/mpiexec")
    (job.folder / "b").touch()
    for flags in ["--run-id", "gale"], ["--compare-variables=all"]:
        assert job.wait_for_exit(model.start(tool("mpiexec"), *flags)) == 1
    model.finish(tool("mpiexec"))


def test_tocsins_own_module_does_not_make_a_run_another(job, model, prefix):
    model.stop_at("a", tool("mpiexec"), env={"MPI_HOME": str(BUILD.resolve())})
    install_another_build(prefix)
    model.finish(prefix / "bin/mpiexec", env={"MPI_HOME": str(prefix.resolve())})


@needs_release
def test_a_compressed_run_of_the_last_release_is_handed_over_too(job):
    script = ("import ctypes, os, time; mpi = ctypes.CDLL('libmpi.so.12'); mpi.MPI_Init(0, 0); field = b'sea' * 2**26; "
              "print('begun', flush=True)\nwhile not os.path.exists('go'): time.sleep(0.05)\nmpi.MPI_Finalize()")
    command = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved", "/usr/bin/python3", "-c", script]
    first = job.launch(RELEASE / "bin/mpiexec", *command)
    job.wait_for_output("begun")
    first.terminate()
    assert job.wait_for_exit(first) == 85 and next(job.folder.glob("saved/version-*/part-*")).stat().st_size < 2**26
    (job.folder / "go").touch()
    assert job.wait_for_exit(job.launch(tool("mpiexec"), *command)) == 0 and job.stdout == "begun\n"


@pytest.mark.parametrize("inherited", [{"SLURM_EXPORT_ENV": "ALL,STAGE=1"}, {"SLURM_ARRAY_JOB_ID": "9", "SLURM_ARRAY_TASK_ID": "7"}],
                         ids=["export", "array"])
def test_the_batch_script_does_not_start_afresh_over_a_run_that_another_job_submitted(job, inherited):
    def submit(variables):
        return job.launch("bash", ROOT / "examples/protect.sbatch", "-n", 2, program("file_steps"), *STEPS,
                          env={"PATH": f"{BUILD}/bin:{os.environ['PATH']}", **variables})

    first = submit(inherited)
    job.wait_for_output("^at a")
    processes.send([first.pid, *processes.children(first.pid)], signal.SIGTERM)
    assert job.wait_for_exit(first) == 85
    for gate in "ab":
        (job.folder / gate).touch()
    assert job.wait_for_exit(submit({})) == 1 and ("STAGE=1" in job.stderr or "--array=7" in job.stderr)
    assert job.wait_for_exit(submit(inherited)) == 0 and processes.text_of(job.folder / "log") == "one\ntwo\nthree\n"
    assert job.wait_for_exit(submit({})) == 0


def test_a_requeue_under_grid_engine_or_lsf_does_not_make_a_run_another(job, model):
    model.stop_at("a", tool("mpiexec"), env={"SGE_ROOT": "/sge", "RESTARTED": "0", "LS_JOBPID": "1"})
    model.finish(tool("mpiexec"), env={"SGE_ROOT": "/sge", "RESTARTED": "1", "LS_JOBPID": "2"})
