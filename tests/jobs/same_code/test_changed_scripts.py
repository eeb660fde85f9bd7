"""A restart does not run another edition of a module or a script that the job has read."""

import os
import signal
import subprocess
import sys

import pytest
from harness import processes

RESTART = ["--max-restarts", 1]
WAIT = "echo ready $TOCSIN_RANK $$; until [ -e stop ]; do sleep 0.02; done"
PADDING = "#" * (4 << 20) + "\n"


def await_reads(job, node, count):
    """Until the agent has read a padded script so many times."""
    def bytes_read():
        return int(processes.read(job.agent_pid(node), "io").split()[1])

    job.wait_until(lambda: bytes_read() >= count * len(PADDING), "the agent to read the script")


def restart(job, fault="rank"):
    """Strikes rank 1, and returns the job's status."""
    if fault == "rank":
        os.kill(int(job.stdout.partition("ready 1 ")[2].split()[0]), signal.SIGKILL)
    else:
        job.kill_nodes(1)
    job.wait_until(lambda: job.events("death") or job.events("eviction"), "the fault")
    (job.folder / "stop").touch()
    return job.wait()


def start(job, script):
    job.start("sh", "-ec", script, ranks=2, nodes=2, flags=RESTART).wait_for_output("^ready .*\n", count=2)


@pytest.mark.parametrize("is_compiled", [False, True])
@pytest.mark.parametrize("edit, status", [("echo 'VALUE = 20' >physics.py", 127), ("touch physics.py", 0)], ids=["edit", "touch"])
def test_a_python_module(job, edit, status, is_compiled):
    (job.folder / "physics.py").write_text(PADDING + "VALUE = 1\n")
    if is_compiled:
        subprocess.run([sys.executable, "-m", "py_compile", "physics.py"], cwd=job.folder, check=True)
    start(job, f"{sys.executable} -c 'import physics'; {WAIT}")
    for node in range(2):
        await_reads(job, node, 2)
    subprocess.run(edit, shell=True, cwd=job.folder, check=True)
    assert restart(job) == status and ("physics.py is not what it was" in job.stderr) == (status != 0)


@pytest.mark.parametrize("call, name", [("sh step.sh", "step.sh"), (". ./step.sh", "step.sh"), ("./step", "step")])
def test_a_script_that_a_wrapper_calls(job, call, name):
    (job.folder / name).write_text("#!/bin/sh\necho old\n")
    (job.folder / name).chmod(0o700)
    start(job, f"{call}; {WAIT}")
    (job.folder / name).write_text("#!/bin/sh\necho the new one\n")
    assert restart(job) == 127 and f"{name} is not what it was" in job.stderr and "new one" not in job.stdout


def test_a_script_that_only_a_lost_node_had_read(job):
    (job.folder / "step.sh").write_text(PADDING + "echo old\n")
    start(job, f"[ $TOCSIN_RANK = 0 ] || sh step.sh; {WAIT}")
    await_reads(job, 0, 1)
    (job.folder / "step.sh").write_text("echo the new one\n")
    assert restart(job, "node") == 127 and "new one" not in job.stdout


@pytest.mark.parametrize("update", ["echo step=20 >state.sh", "sed -i s/1/20/ state.sh", "echo step=20 >new; mv new state.sh"])
def test_the_job_may_rewrite_a_script_for_its_next_attempt(job, update):
    (job.folder / "state.sh").write_text("step=1\n")
    start(job, f"if [ $TOCSIN_RANK = 0 ]; then . ./state.sh; echo step $step; [ $step != 1 ] || {{ {update}; }}; fi; {WAIT}")
    assert restart(job) == 0 and "step 20" in job.stdout


@pytest.mark.parametrize("interpreter", ["sh", "bash -eo pipefail", f"{sys.executable} -W ignore"], ids=["sh", "bash", "python"])
def test_a_script_of_any_name_that_an_interpreter_is_given(job, interpreter):
    (job.folder / "step.job").write_text("# old\n")
    start(job, f"{interpreter} step.job; {WAIT}")
    (job.folder / "step.job").write_text("# the new one\n")
    assert restart(job) == 127 and "step.job is not what it was" in job.stderr


def test_an_interpreters_data_may_change(job):
    (job.folder / "data").write_text("old\n")
    start(job, f"{sys.executable} -m base64 data; sh -s data </dev/null; {WAIT}")
    (job.folder / "data").write_text("the new one\n")
    assert restart(job) == 0


@pytest.mark.parametrize("change, status", [("cp other/physics.py .", 127), ("mv other/physics.py .", 127), ("mv other first", 127),
                                            ("ln -s other first", 127), ("mkdir physics; echo >physics/__init__.py", 127),
                                            ("cp lib/physics.py .", 0)], ids=["copied", "moved", "folder", "link", "package", "equal"])
def test_a_module_that_is_put_in_front_of_another(job, change, status):
    for value, folder in enumerate(["lib", "other"]):
        (job.folder / folder).mkdir()
        (job.folder / folder / "physics.py").write_text(f"{PADDING}VALUE = {value}\n")
    start(job, f"PYTHONPATH=first:lib {sys.executable} -Bc 'import physics'; {WAIT}")
    for node in range(2):
        await_reads(job, node, 2)
    subprocess.run(change, shell=True, cwd=job.folder, check=True)
    assert restart(job) == status and ("in place of" in job.stderr) == (status != 0)


def test_a_restart_may_import_an_old_namesake_of_a_module(job):
    for folder in ["attempt0", "attempt1"]:
        (job.folder / folder).mkdir()
        (job.folder / folder / "util.py").write_text(f"NAME = '{folder}'\n")
    start(job, f'{sys.executable} -c "import attempt$TOCSIN_ATTEMPT.util"; {WAIT}')
    assert restart(job) == 0


@pytest.mark.parametrize("call", ["sh $task/run.sh", ". $task/run.sh", f"{sys.executable} $task/run.py"], ids=["run", "sourced", "python"])
def test_a_task_may_be_added_whose_scripts_have_the_names_of_anothers(job, call):
    def add_task(name):
        (job.folder / name).mkdir()
        for script, text in [("run.sh", ""), ("run.py", "import util"), ("util.py", "")]:
            (job.folder / name / script).write_text(f"# {name}\n{text}\n")

    add_task("task1")
    start(job, f"for task in task*; do {call}; done; {WAIT}")
    add_task("task2")
    assert restart(job) == 0
