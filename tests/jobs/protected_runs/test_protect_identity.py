"""Which commands are the same run, and so may go on from its --checkpoint-dir."""

import re
from pathlib import Path

import pytest
from harness import tool
from harness.job import ROOT
from protecting import ORDINARY, check_files, needs_images, tocsin

pytestmark = needs_images

ON_DISK = ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"]
NEW_MODULE = {"LOADEDMODULES": "new/1", "NEW_ROOT": "/opt/new", "MANPATH": "/opt/new/man"}
# What a second login by ssh changes, if it is inside tmux and an allocation.
NEW_LOGIN = {
    "SSH_CLIENT": "192.0.2.7 50112 22", "SSH_CONNECTION": "192.0.2.7 50112 192.0.2.1 22", "SSH_TTY": "/dev/pts/9", "SSH_SESSION_ID": "4", "SHLVL": "7",
    "SSH_AUTH_SOCK": "/tmp/ssh-x/agent.9", "XDG_SESSION_ID": "812", "DISPLAY": "localhost:11.0", "TERM": "screen", "OLDPWD": "/",
    "TMUX": "/tmp/tmux-1/default,9,0", "TMUX_PANE": "%3", "KRB5CCNAME": "FILE:/tmp/krb5cc_1_x", "HOSTNAME": "login2",
    "SLURM_JOB_ID": "31", "TMP": "/scratch/31", "CUDA_VISIBLE_DEVICES": "2"}


@pytest.fixture
def run_case(job):
    """Runs a command that reads STORM_1 by a computed name, and that fails until there is a file `go`."""
    def run(*flags, **variables):
        script = "day=1; printenv STORM_$day >result; test -e go || exit 3"
        return job.wait_for_exit(job.launch(tool("mpiexec"), *ON_DISK, *flags, "sh", "-c", script, env=variables))

    return run


def test_a_finished_run_is_an_error_unless_it_is_to_be_skipped(job, run_case):
    (job.folder / "go").touch()
    assert [run_case(), run_case(), run_case("--if-finished", "skip")] == [0, 1, 0]
    assert job.stderr.count("has already finished") == 2
    assert run_case("--if-finished", "skip", STORM_1="2") == 1 and "another value of STORM_1" in job.stderr


@pytest.mark.parametrize("name", ["STORM_1", "INPUT_PATH", "OMP_NUM_THREADS", "SLURM_ARRAY_TASK_ID", "SLURM_JOB_NAME", "TEMP",
                                  "JOB_CASE", "FLUX_SCHEME", "TERMS", "LINES"])
def test_every_variable_tells_cases_apart_whether_or_not_anything_names_it(job, run_case, name):
    assert [run_case(**{name: value}) for value in ("300", "350", "300")] == [3, 1, 3]
    assert f"another value of {name}\n" in job.stderr


@pytest.mark.parametrize("flags, statuses", [
    ([], [1, 1, 1, 1]),
    (["--compare-variables", "old"], [1, 1, 1, 3]),
    (["--compare-variables", "none"], [3, 3, 3, 3]),
    (["--run-id", "storm"], [3, 3, 3, 3]),
    (["--run-id", "storm", "-x", "STORM_1"], [1, 1, 3, 3]),
], ids=str)
def test_the_user_says_which_variables_count(run_case, flags, statuses):
    """The variable is changed, then removed, then another is added, and then that comes with a module."""
    assert run_case(*flags, STORM_1="1") == 3
    assert [run_case(*flags, STORM_1="2"), run_case(*flags), run_case(*flags, STORM_1="1", NEW="1"),
            run_case(*flags, STORM_1="1", **NEW_MODULE)] == statuses


def test_a_module_does_not_excuse_a_variable_that_it_has_not_set(job, run_case):
    assert run_case("--compare-variables", "old") == 3
    assert run_case("--compare-variables", "old", STORM_1="2", **NEW_MODULE) == 1
    assert "another value of STORM_1\n" in job.stderr


def test_the_module_system_says_which_variables_are_a_modules(job):
    start = Path("/usr/share/modules/init/bash")
    if not start.exists():
        pytest.skip("needs environment-modules")
    (job.folder / "modules").mkdir()
    (job.folder / "modules/plots").write_text("#%Module\nsetenv EBVERSIONPLOTS 5.4\nprepend-path FONT_DIRS /opt/plots/fonts\n")

    def run(commands):
        script = f'. {start}; module use modules; {commands}; exec "$@"'
        return job.wait_for_exit(job.launch("bash", "-c", script, "-", tool("mpiexec"), *ON_DISK, "--compare-variables", "old", "sh", "-c", "exit 3"))

    assert [run(":"), run("module load plots"), run("module load plots; export STORM=2")] == [3, 3, 1]
    assert "another value of STORM\n" in job.stderr


def test_a_path_may_have_the_id_of_its_job_but_a_number_may_not(run_case):
    assert run_case(SLURM_JOB_ID="12", OWN="/local/12/tmp", GCC="/opt/gcc/12", STORM_1="12") == 3
    assert run_case(SLURM_JOB_ID="13", OWN="/local/13/tmp", GCC="/opt/gcc/12", STORM_1="12") == 3
    assert run_case(SLURM_JOB_ID="13", OWN="/local/13/tmp", GCC="/opt/gcc/12", STORM_1="13") == 1


def test_a_resume_with_other_variables_leaves_those_of_the_start_in_force(job, run_case):
    assert [run_case(STORM_1="1"), run_case("--compare-variables", "none", STORM_1="2")] == [3, 3]
    assert "goes on with a run that had another value of STORM_1" in job.stderr
    assert [run_case(STORM_1="2"), run_case(STORM_1="1")] == [1, 3]


def test_a_run_goes_on_only_under_its_own_id(job, run_case):
    assert [run_case("--run-id", "one"), run_case("--run-id", "two"), run_case(), run_case("--run-id", "one")] == [3, 1, 1, 3]
    assert job.stderr.count("belongs to another job") == 2


def test_a_saved_job_goes_on_from_a_new_login_but_not_as_another_case(job):
    def start(**variables):
        return job.launch(tool("mpiexec"), "--events", "events.jsonl", "-n", 2, *ON_DISK, ORDINARY, "files", env=variables)

    first = start()
    job.wait_for_output("^running", count=2)
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait_for_exit(first) == 85
    (job.folder / "stop").touch()
    assert job.wait_for_exit(start(STORM="2")) == 1 and "another value of STORM" in job.stderr
    assert job.wait_for_exit(start(**NEW_LOGIN)) == 0 and len(job.records("running")) == 2
    check_files(job, 2, job.records("finished")[-1]["steps"])


@pytest.mark.parametrize("flags", [["--run-id", "one"], ["--if-finished", "skip"], ["--compare-variables", "old"]], ids=str)
def test_these_flags_need_a_folder(run, flags):
    job = run("true", flags=["--protect", *flags])
    assert job.status == 1 and f"{flags[0]} needs --protect and --checkpoint-dir" in job.stderr


def test_the_published_list_of_variables_is_the_one_in_use():
    source = (ROOT / "src/launch/case_variables.cpp").read_text().split("// clang-format")[1]
    table = (ROOT / "docs/reference.md").read_text().split("| For | Names |")[1].split("\n\n")[0]
    assert re.findall('"([^"]+)"', source) == re.findall("`([^`]+)`", table)
