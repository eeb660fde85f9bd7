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


@pytest.mark.parametrize("call, name", [("sh step.sh", "step.sh"), (". ./step.sh", "step.sh"), ("./step", "step"),
                                        (". ./env.conf", "env.conf"), ("bash -c 'source settings'", "settings"),
                                        ("tcsh -fc 'source settings'", "settings")])
def test_a_script_that_a_wrapper_calls(job, call, name):
    (job.folder / name).write_text("#!/bin/sh\necho old\n")
    (job.folder / name).chmod(0o700)
    start(job, f"{call}; {WAIT}")
    (job.folder / name).write_text("#!/bin/sh\necho the new one\n")
    assert restart(job) == 127 and f"{name} is not what it was" in job.stderr and "new one" not in job.stdout


@pytest.mark.parametrize("shell", ["dash", "bash"])
def test_a_file_that_a_shell_only_redirects_or_that_the_job_rewrites_may_change(job, shell):
    for name in "input", "state.conf":
        (job.folder / name).write_text("step=1\n")
    (job.folder / "job.sh").write_text(f"""cat <input; read line <input; cat 3<input /dev/fd/3; exec 7<input; exec 7<&-
        . ./state.conf; {sys.executable} -c '[open(f"frame{{n}}", "w") for n in range(999)]; open("state.conf", "a").write("step=2\\n")'""")
    start(job, f"{shell} -e job.sh; {WAIT}")
    (job.folder / "input").write_text("another\n")
    assert restart(job) == 0 and "another" in job.stdout


@pytest.mark.parametrize("reading", ["exec {fd}<list; read -u $fd x", "read -u 3 x 3<list", "exec 3<list; read -u 3 x; exec 3<&-"])
def test_a_file_that_bash_reads_by_its_number_may_change(job, reading):
    (job.folder / "list").write_text("1\n")
    (job.folder / "job.sh").write_text(f"exec 3<&-; {reading}; echo case $x")
    start(job, f"bash job.sh; {WAIT}")
    (job.folder / "list").write_text("20\n")
    assert restart(job) == 0 and "case 20" in job.stdout


@pytest.mark.parametrize("reading", ["cat <list", "echo <list; cat list", "set x=`cat list`; echo $x", "(cat) <list", "cat list; exec cat <list"])
def test_so_may_one_that_csh_only_redirects(job, reading):
    (job.folder / "list").write_text("1\n")
    (job.folder / "job.csh").write_text(reading + "\n")
    start(job, f"tcsh -f job.csh; {WAIT}")
    (job.folder / "list").write_text("another\n")
    assert restart(job) == 0 and "another" in job.stdout


@pytest.mark.parametrize("use, text, status", [
    ("exec(open(name).read())", "dt = {}\n", 127),
    ("exec(pathlib.Path(name).read_text(encoding='utf-8-sig').strip())", "\ufeff# \u00e9\r\ndt = {}\r\n", 127),
    ("code = compile(open(name, 'rb').read(), name, 'exec'); open('wrapper.py').read(); exec(code)", "dt = {}\n", 127),
    ("exec(compile(ast.parse(open(name).read()), name, 'exec'))", "dt = {}\n", 127),
    ("import runpy; runpy.run_path(name)", "dt = {}\n", 127),
    ("eval(open(name).read())", "[{}, 2]\n", 0),
    ("ast.parse(open(name).read()); import json", "dt = {}\n", 0),
    ("text = open(name).read(); exec('dt = 5')", "dt = {}\n", 0),
], ids=["exec", "other-text", "compiled", "tree", "runpy", "literal", "parsed", "read"])
@pytest.mark.parametrize("options", ["", "-X dev"])
def test_a_file_of_any_name_counts_if_python_runs_it(job, use, text, status, options):
    (job.folder / "settings.conf").write_text(text.format(1))
    (job.folder / "wrapper.py").write_text(f"import ast, pathlib\nname = 'settings.conf'\n{use}\n")
    start(job, f"{sys.executable} -W ignore {options} wrapper.py; {WAIT}")
    (job.folder / "settings.conf").write_text(text.format(20))
    assert restart(job) == status and ("settings.conf is not what it was" in job.stderr) == (status != 0)


def test_the_job_may_rewrite_files_of_one_name_in_several_folders(job):
    for member in "ab":
        (job.folder / member).mkdir()
        (job.folder / member / "state").write_text("step = 9\n")
    (job.folder / "driver.py").write_text("""import os
for member in "ab":
    os.chdir(member)
    exec(open("state").read())
    open("state", "w").write(f"step = {step + 1}")
    os.chdir("..")
""")
    start(job, f"[ $TOCSIN_RANK = 1 ] || {sys.executable} -W ignore driver.py; {WAIT}")
    assert restart(job) == 0 and (job.folder / "b/state").read_text() == "step = 11"


@pytest.mark.parametrize("wrapped", ["read", "close", "dup2"])
@pytest.mark.parametrize("edited, status", [("settings", 127), ("step", 0)])
def test_a_preloaded_tool_hides_from_us_no_use_of_a_file(job, wrapped, edited, status):
    (job.folder / "tool.c").write_text(f"""void* dlsym(void*, const char*);
        long {wrapped}(long a, long b, long c) {{ return ((long (*)(long, long, long))dlsym((void*)-1, "{wrapped}"))(a, b, c); }}""")
    subprocess.run("cc -fno-builtin -shared -fPIC -o tool.so tool.c -ldl".split(), cwd=job.folder, check=True)
    for name in "settings", "step":
        (job.folder / name).write_text("a=1\n")
    start(job, f"LD_PRELOAD=./tool.so:$LD_PRELOAD bash -c '. ./settings; x=$(<step); read x <step'; {WAIT}")
    (job.folder / edited).write_text("a=20\n")
    assert restart(job) == status


def test_a_file_whose_text_a_shell_substitutes_may_change(job):
    (job.folder / "step").write_text("1\n")
    start(job, f"bash -c 'echo step $(<step)'; {WAIT}")
    (job.folder / "step").write_text("20\n")
    assert restart(job) == 0 and "step 20" in job.stdout


@pytest.mark.parametrize("update", ["cat new/state >latest/state", "rm latest; ln -s new latest", "ln -sfn new latest",
                                    "rm latest; mv new latest", "rm old/state; ln new/state old/state",
                                    f"rm old/state; {sys.executable} -c 'import os; os.link(\"new/state\", \"old/state\")'",
                                    "rm latest; cp new/state old; ln -s old latest", "rm -r old; mv new old; ln -sfn old latest",
                                    "ln old/state other; cat new/state >other; ln -sfn old latest",
                                    "cat new/state >latest/state; ln -sfn new latest", "sed -i s/1/20/ latest/state; ln -sfn new latest"])
def test_the_job_may_replace_a_sourced_file_by_any_path(job, update):
    for folder, step in ("old", 1), ("new", 20):
        (job.folder / folder).mkdir()
        (job.folder / folder / "state").write_text(f"step={step}\n")
    (job.folder / "latest").symlink_to("old")
    (job.folder / "alias").symlink_to(".")
    start(job, f"if [ $TOCSIN_RANK = 0 ]; then . alias/latest/state; echo step $step; [ $step != 1 ] || {{ {update}; }}; fi; {WAIT}")
    assert restart(job) == 0 and "step 20" in job.stdout


@pytest.mark.parametrize("link, path", [("case config", "config/env"), ("case/env env", "./env")])
def test_a_link_that_is_made_again_releases_nothing(job, link, path):
    (job.folder / "case").mkdir()
    (job.folder / "case/env").write_text("echo old\n")
    (job.folder / "last.sh").write_text(PADDING)
    start(job, f"if [ $TOCSIN_RANK = 0 ]; then ln -s {link}; . {path}; ln -sfn {link}; . ./last.sh; fi; {WAIT}")
    await_reads(job, 0, 2)
    (job.folder / "case/env").write_text("echo the new one\n")
    assert restart(job) == 127 and "new one" not in job.stdout


@pytest.mark.parametrize("link, path", [("case config", "config/env"), ("case/env env", "./env")])
@pytest.mark.parametrize("edit", ["echo 'echo the new one' >case/env", "sed -i 's/old/the new one/' case/env"], ids=["written", "replaced"])
def test_nor_does_one_that_is_made_again_after_the_edit(job, link, path, edit):
    (job.folder / "case").mkdir()
    (job.folder / "case/env").write_text("echo old\n")
    (job.folder / "first.sh").write_text(PADDING)
    relink = f"until [ -e edited ]; do sleep 0.02; done; ln -sfn {link}; echo linked"
    start(job, f"if [ $TOCSIN_RANK = 0 ]; then ln -sfn {link}; . {path}; . ./first.sh; ({relink}) & fi; {WAIT}")
    await_reads(job, 0, 2)
    subprocess.run(f"{edit}; touch edited", shell=True, cwd=job.folder, check=True)
    job.wait_for_output("^linked")
    assert restart(job) == 127 and "new one" not in job.stdout


@pytest.mark.parametrize("link, path", [("ln -sfn case/env settings", "./settings"), ("ln -sfn case/env.sh settings", "./settings"),
                                        ("cp first.sh other/env; ln -sfn case config", "config/env"),
                                        ("rm -f env; ln case/env env", "./env")], ids=["renamed", "script", "namesake", "hard"])
def test_whatever_the_link_is_called_and_whatever_else_the_job_writes(job, link, path):
    subprocess.run("mkdir case other; echo 'echo old' | tee case/env case/env.sh", shell=True, cwd=job.folder, check=True)
    (job.folder / "first.sh").write_text(PADDING)
    (job.folder / "last.sh").write_text(PADDING)
    relink = f"until [ -e edited ]; do sleep 0.02; done; {link}; . ./last.sh"
    start(job, f"if [ $TOCSIN_RANK = 0 ]; then {link}; . {path}; . ./first.sh; ({relink}) & fi; {WAIT}")
    await_reads(job, 0, 2)
    subprocess.run("echo 'echo the new one' | tee case/env case/env.sh; touch edited", shell=True, cwd=job.folder, check=True)
    await_reads(job, 0, 4)
    assert restart(job) == 127 and "new one" not in job.stdout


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


def test_that_watch_leaves_pythons_locks_alone(job):
    """To close any descriptor of a file would release them."""
    (job.folder / "tasks").write_text("[1, 2, 3]")
    script = """if True:
        import ast, fcntl, subprocess, sys
        open("tasks").read()
        file = open("tasks", "r+")
        fcntl.lockf(file, fcntl.LOCK_EX)
        ast.literal_eval(file.read())
        other = "import fcntl; fcntl.lockf(open('tasks', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)"
        assert b"BlockingIOError" in subprocess.run([sys.executable, "-c", other], capture_output=True).stderr"""
    assert job.start(sys.executable, "-c", script, flags=RESTART).wait() == 0
