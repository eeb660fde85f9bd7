"""Promises 18 and 19 for a wrapper script: it is saved with its rank, and so runs once."""

import ctypes
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD, processes, program
from protecting import (ORDINARY, PROTECT, Gate, await_checkpoint, await_fresh_checkpoint, await_rollback, finish,
                        generation, kill_nodes, kill_rank, needs_images, pid_of, tocsin)

pytestmark = needs_images

ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
PROGRAM = [ORDINARY, "counts_aloud"]
LIBRARY = BUILD / "lib" / "libmpi.so"
WAITS_IN_MPI = f"""mpi = ctypes.CDLL("{LIBRARY}")
mpi.MPI_Init(None, None)
while not os.path.exists("go"): time.sleep(0.005)
mpi.MPI_Finalize()"""


def start(job, script, shell="sh", flags=PROTECT, **options):
    job.start(shell, "-c", script, "wrapper", *PROGRAM, flags=flags, **options)


def descendants(pid):
    return [pid, *(each for child in processes.children(pid) for each in descendants(child))]


def named(job, name, rank=0):
    def found():
        return [pid for pid in descendants(pid_of(job, rank)) if processes.read(pid, "comm").strip() == name]

    return job.wait_until(found, name)[0]


def program_of(job, rank=0):
    return named(job, "ordinary", rank)


def kill_program(job, rank=0, number=signal.SIGKILL):
    return await_rollback(job, lambda: os.kill(program_of(job, rank), number))


def kill_twice(job):
    """The second checkpoint is of processes that have been restored."""
    for _ in range(2):
        confirmed = await_checkpoint(job)
        assert kill_program(job)["version"] >= confirmed
    await_checkpoint(job)


def save(job):
    job.wait_until(lambda: job.events("start"), "the job to start")
    assert tocsin(job, "checkpoint").returncode == 0


def end(job, stop="stop"):
    (job.folder / stop).touch()
    return job.wait()


def text(job, name):
    return (job.folder / name).read_text()


def check_log(log, first="", last=""):
    """Between those lines is the output of a run without faults."""
    assert log.startswith(first + "running rank=") and log.endswith(last) and log.count("passed") == 1
    steps = [int(line.rpartition("=")[2]) for line in log.splitlines() if line.startswith("step")]
    assert steps == list(range(len(steps))) and f"steps={len(steps)}\n" in log


@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_script_keeps_its_variables_its_folder_and_its_files(job, shell):
    """Each step before the program would fail, or choose another name, if it ran again."""
    (job.folder / "script").write_text("""
        mkdir results || exit
        scratch=$(mktemp -d scratch.XXXXXX)
        echo $$ >>pids
        cd $scratch; ln -s ../stop stop
        exec >log.$$ 3<>unlinked; rm unlinked; echo kept >&3
        echo begun
        "$@" || exit
        echo too >&3; cat /dev/fd/3
        cd ..; cp $scratch/log.$$ results; rm -r $scratch""")
    unprivileged = ["setpriv", "--bounding-set=-all"] if os.geteuid() == 0 else []
    job.start(shell, "script", *PROGRAM, flags=PROTECT, under=unprivileged)
    kill_twice(job)
    assert end(job) == 0
    (pid,) = text(job, "pids").split()
    check_log(text(job, f"results/log.{pid}"), "begun\n", "\nkept\ntoo\n")
    assert not list(job.folder.glob("scratch.*"))


PYTHON = """import subprocess, sys, threading
threading.Thread(target=threading.Event().wait, daemon=True).start()
ended = subprocess.Popen(["sh", "-c", "exit 7"])
output = subprocess.run(sys.argv[1:], capture_output=True, check=True).stdout
open("log", "xb").write(output)
sys.exit(ended.wait() != 7)"""


@pytest.mark.parametrize("wrapper", [
    ["sh", "-c", '"$@" | cat | tee log >/dev/null', "sh"],
    ["bash", "-c", 'set -o pipefail; exec > >(cat >log); "$@" 2>&1; exec >&-; wait $!', "bash"],
    ["sh", "-c", 'output=$("$@") && echo "$output" >>log', "sh"],
    ["bash", "-c", '"$@" >log & child=$!; while kill -0 $child 2>/dev/null; do sleep 0.05; done; wait $child', "bash"],
    ["sh", "-c", 'env -i TOCSIN_CHANNEL="$TOCSIN_CHANNEL" TOCSIN_PROTECT=1 timeout 1h flock lock "$@" >log; exit', "sh"],
    [sys.executable, "-c", PYTHON],
    ["bash", "-c", '"$@" > >(cat >log); until grep -q passed log; do sleep 0.02; done', "bash"],
], ids=["pipeline", "process_substitution", "command_substitution", "polling", "nested", "python", "inherited_child"])
def test_the_processes_around_a_program_go_back_with_it(job, wrapper):
    job.start("sh", "-c", 'mkdir once && exec "$@"', "sh", *wrapper, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    assert end(job) == 0
    check_log(text(job, "log"))


def test_a_script_can_signal_and_wait_for_what_it_started_before(job):
    start(job, 'mkdir once || exit; i=0; while :; do echo $((i += 1)); sleep 0.02; done >beats & helper=$!\n'
               '"$@" >log; kill $helper; wait $helper; echo $? >status')
    kill_twice(job)
    assert end(job) == 0
    beats = text(job, "beats").split()
    assert beats == [str(number + 1) for number in range(len(beats))] and text(job, "status") == "143\n"


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "term"])
@pytest.mark.parametrize("victim", ["cat", "sleep"])
def test_a_kill_of_any_process_around_a_program_is_rolled_back(job, victim, number):
    """One copies the program's output, and the other stands for a step that follows it."""
    start(job, '"$@" | cat >log; [ -e hurry ] || sleep 1000 || exit 0; echo >done')
    await_checkpoint(job)
    if victim == "sleep":
        (job.folder / "stop").touch()
    pid = named(job, victim)
    (job.folder / "hurry").touch()
    await_rollback(job, lambda: os.kill(pid, number))
    assert end(job) == 0 and (job.folder / "done").exists()
    check_log(text(job, "log"))


def test_a_checkpoint_leaves_a_waiting_filters_errno_alone(job):
    reader = ("import ctypes, os; libc = ctypes.CDLL(None, use_errno=True); byte = ctypes.c_char(); os.mkdir('ready');"
              "ctypes.set_errno(1234); libc.read(0, ctypes.byref(byte), 1); print(ctypes.get_errno())")
    start(job, f'{{ "$@" >log; echo; }} | {sys.executable} -c "{reader}" >errno', flags=ON_DEMAND)
    job.wait_until((job.folder / "ready").exists, "the filter")
    save(job)
    assert end(job) == 0 and text(job, "errno") == "1234\n"


def test_an_orphan_comes_back_in_its_leaders_group(job):
    start(job, """set -e; setsid sh -c '(sleep 1000 & echo $! >pid); sleep 1000' & group=$!
                  until [ -s pid ]; do sleep 0.02; done; "$@" >log; kill -- -$group
                  while kill -0 $(cat pid) 2>/dev/null; do sleep 0.02; done""", "bash")
    kill_twice(job)
    assert end(job) == 0


def test_a_group_whose_leader_has_gone_comes_back(job):
    start(job, """set -e; setsid sh -c 'sleep 1000 & echo $! >pids; sleep 1000 & echo $! >>pids' & group=$!; wait
                  "$@" >log; kill -- -$group
                  for pid in $(cat pids); do while kill -0 $pid 2>/dev/null; do sleep 0.02; done; done""", "bash")
    kill_twice(job)
    assert end(job) == 0


LEAVES_A_SESSION = """
import os, subprocess, sys, time
reading, writing = os.pipe()
leader = os.fork()
if leader == 0:
    os.setsid()
    if os.fork() == 0:
        if os.fork() != 0:
            os.setpgid(0, 0)  # So only its child is left in the leader's group.
        os.write(writing, b"%9d" % os.getpid())
        time.sleep(1000)
    os._exit(0)
members = [int(os.read(reading, 9)) for _ in range(2)]
os.waitid(os.P_PID, leader, os.WEXITED | (os.WNOWAIT if sys.argv[1] == "zombie" else 0))
look = lambda: [subprocess.check_output(["cut", "-d ", "-f5,6", f"/proc/{member}/stat"]).split() for member in members]
before = look()
subprocess.run(sys.argv[2:], stdout=open("log", "w"), close_fds=False, check=True)
after = look()
for member in members:
    os.kill(member, 9)
assert after == before and {int(session) for _, session in after} == {leader}, (before, after)
"""


@pytest.mark.parametrize("leader", ["reaped", "zombie"])
def test_a_session_whose_leader_has_ended_comes_back(job, leader):
    job.start(sys.executable, "-c", LEAVES_A_SESSION, leader, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    assert end(job) == 0 and generation(job) == 2


def test_a_checkpoint_takes_nothing_of_a_wrappers_stack(job):
    job.start(program("fiber_wrapper"), *PROGRAM, flags=ON_DEMAND)
    for _ in range(3):
        save(job)
    assert end(job) == 0


def test_a_script_may_kill_what_it_has_started(job):
    start(job, 'sleep 1000 & helper=$!; "$@" >log; kill -9 $helper; wait $helper; timeout -s KILL 0.01 sleep 1000\n'
               'for i in $(seq 20); do sleep 1000 & env kill $!; wait; done')
    kill_twice(job)
    assert end(job) == 0 and generation(job) == 2


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("shell", ["sh", "bash"])
def test_a_new_child_may_get_the_old_pid_of_the_program(job, shell):
    """No checkpoint may fall between the script's decision to kill and the kill, or each rollback would repeat that."""
    script = '''"$@" >log & child=$!
        until [ -e killed ]; do
            [ ! -e go ] || [ -e killed ] || { echo >killed; kill -9 $child; wait; }
            sleep 0.02
        done
        until [ -e again ]; do sleep 0.02; done
        until grep -qsx $child new; do
            echo $((child - 1)) >/proc/sys/kernel/ns_last_pid; sh -c 'echo $$ >known; echo $(($$ % 4194304)) >new; exit 3'; echo $? >statuses
        done
        echo >stop; wait $child; echo $? >>statuses'''
    job.start(shell, "-c", script, "wrapper", *PROGRAM, flags=[*ON_DEMAND, "--protect-ignore", "killed"],
              under=["unshare", "--pid", "--fork", "--kill-child", "--mount-proc"])
    assert tocsin(job, "checkpoint").returncode == 0
    assert await_rollback(job, (job.folder / "go").touch)["version"] > 0
    assert tocsin(job, "checkpoint").returncode == 0  # The agent has then started its threads, none of which can keep that pid.
    assert end(job, "again") == 0 and text(job, "statuses") == "3\n0\n"
    assert text(job, "known") != text(job, "new")


def test_a_rank_can_wait_after_a_rollback_for_children_that_had_ended(job):
    code = f"""import ctypes, os, subprocess, time
mpi = ctypes.CDLL("{LIBRARY}")
children = [subprocess.Popen(["sh", "-c", script]) for script in ("exit 3", "kill $$", "exit 5")]
for child in children:
    os.waitid(os.P_PID, child.pid, os.WEXITED | os.WNOWAIT)
mpi.MPI_Init(None, None)
while not os.path.exists("stop"):
    mpi.MPI_Barrier(0x44000000), time.sleep(0.01)
print(children[0].wait(), children[1].wait(), os.wait() == (children[2].pid, 5 << 8))
mpi.MPI_Finalize()"""
    job.start(sys.executable, "-c", code, flags=PROTECT)
    for _ in range(2):
        await_checkpoint(job)
        assert kill_rank(job, 0)["version"] > 0
    assert (end(job), job.stdout.splitlines()[-1]) == (0, "3 -15 True")


def test_a_wrapper_knows_its_child_in_sigchld(job):
    supervisor = """import signal, subprocess, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
child = subprocess.Popen(sys.argv[1:])
sys.exit(signal.sigwaitinfo([signal.SIGCHLD]).si_pid != child.pid or child.wait())"""
    job.start(sys.executable, "-c", supervisor, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    finish(job, 1)


@pytest.mark.parametrize("before, after", [("make()", ""), ("", "select.select([child.stdout], [], []); make()")],
                         ids=["made-before", "made-after"])
def test_a_wrapper_knows_its_child_in_a_signalfd(job, before, after):
    supervisor = f"""import ctypes, os, select, signal, struct, subprocess, sys
def make():
    global signals
    signals = ctypes.CDLL(None).signalfd(-1, struct.pack("Q120x", 1 << signal.SIGCHLD - 1), 0)
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGCHLD])
{before}
child = subprocess.Popen(["sh", "-c", 'exec "$@" 3>&1 >log', "sh", *sys.argv[1:]], stdout=subprocess.PIPE)
{after}
sys.exit(struct.unpack_from("12xi", os.read(signals, 128))[0] != child.pid or child.wait())"""
    job.start(sys.executable, "-c", supervisor, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    assert end(job) == 0


def test_a_helper_still_hears_of_its_parents_end_and_a_subreaper_still_adopts_it(job):
    supervisor = """import ctypes, os, signal, sys
prctl, set_death_signal, set_subreaper = ctypes.CDLL(None).prctl, 1, 36
prctl(set_subreaper, 1)
if os.fork() == 0:
    ready, is_ready = os.pipe()
    if os.fork() == 0:
        prctl(set_death_signal, signal.SIGUSR1)
        os.close(is_ready)
        signal.pause()
    os.close(is_ready)
    os.read(ready, 1)
    os._exit(os.spawnv(os.P_WAIT, sys.argv[1], sys.argv[1:]))
print("statuses", sorted(os.wait()[1] for _ in range(2)))"""
    job.start(sys.executable, "-c", supervisor, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    finish(job, 1)
    assert f"statuses [0, {signal.SIGUSR1:d}]" in job.stdout


@pytest.mark.parametrize("script", ['"$@" >log &', 'setsid -f "$@" >log', '{ "$@" >log; echo done >>steps; } &'],
                         ids=["background", "setsid", "inner-wrapper"])
def test_a_program_whose_wrapper_has_exited_is_saved(job, script):
    start(job, f"echo began >>steps; {script}", flags=ON_DEMAND)
    job.wait_until(lambda: "running" in processes.text_of(job.folder / "log"), "the program")
    for _ in range(2):
        save(job)
        program = next(pid for pid in job.pids() if processes.read(pid, "comm").strip() == "ordinary")
        assert await_rollback(job, lambda: os.kill(program, signal.SIGKILL))["version"] > 0
    assert end(job) == 0 and text(job, "steps").split() == ["began", *["done"] * ("done" in script)]
    check_log(text(job, "log"))


def compile_c(output, source, *flags):
    subprocess.run(["cc", "-x", "c", "-", "-x", "none", "-o", output, *flags], input=source, text=True, check=True)


def test_a_wrapper_that_has_been_saved_can_still_load_a_libgcc_of_its_own(job):
    """As Conda's Python does for a module. One that is loaded already would be used in its place."""
    compile_c(job.folder / "libgcc_s.so.1", "int newer;", "-shared", "-fPIC", "-Wl,-soname,libgcc_s.so.1")
    compile_c(job.folder / "module.so", "extern int newer; int* used = &newer;", "-shared", "-fPIC",
              job.folder / "libgcc_s.so.1", "-Wl,-rpath,$ORIGIN")
    compile_c(job.folder / "wrapper", """#include <dlfcn.h>
#include <stdlib.h>
int main(int count, char** words) { return system(words[1]) != 0 || !dlopen("./module.so", RTLD_NOW); }""", "-ldl")
    job.start("./wrapper", f"{ORDINARY} counts_aloud", flags=ON_DEMAND)
    job.wait_for_output("^running")
    save(job)
    finish(job, 1)


INTERRUPTED_IN_MALLOC = """#include <signal.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
void* __libc_malloc(size_t size);
static volatile int is_slow, is_inside, is_handled;
void* malloc(size_t size) {
  if (is_inside) abort();
  is_inside = is_slow;
  if (is_slow) ualarm(10000, 0);
  while (is_slow && !is_handled) continue;
  is_inside = is_slow = 0;
  return __libc_malloc(size);
}
static void on_alarm(int signal) {
  write(1, "handling\\n", 9);
  sleep(2);
  is_handled = 1;
}
int main(int count, char** words) {
  if (fork() == 0) execv(words[1], &words[1]);
  signal(SIGALRM, on_alarm);
  while (access("go", F_OK) != 0) usleep(1000);
  is_slow = 1;
  free(malloc(1));
  return wait(&count) < 0 || count != 0;
}"""


def test_a_wrapper_loads_nothing_in_a_handler_that_has_interrupted_malloc(job):
    compile_c(job.folder / "wrapper", INTERRUPTED_IN_MALLOC, "-fno-builtin")
    job.start("./wrapper", *PROGRAM, flags=ON_DEMAND)
    job.wait_for_output("^running")
    (job.folder / "go").touch()
    job.wait_for_output("^handling")
    save(job)
    finish(job, 1)
    assert generation(job) == 0


def test_only_the_run_of_a_program_that_was_saved_is_restored(job):
    """The first loads the MPI library and exits, as `model --version` does."""
    start(job, f'''{sys.executable} -c 'import ctypes; ctypes.CDLL("{LIBRARY}"); print("tried")' >>steps; "$@" >log''')
    kill_twice(job)
    assert end(job) == 0 and text(job, "steps") == "tried\n"
    check_log(text(job, "log"))


def test_a_wrapper_may_wait_on_a_pidfd(job):
    """So does asyncio since Python 3.12, if the kernel has them."""
    supervisor = """import contextlib, os, select, subprocess, sys
child = subprocess.Popen(sys.argv[1:])
with contextlib.suppress(OSError):
    select.select([os.pidfd_open(child.pid)], [], [])
    assert child.poll() is not None
sys.exit(child.wait())"""
    job.start(sys.executable, "-c", supervisor, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    finish(job, 1)


def test_commands_find_a_process_by_its_old_pid(job):
    start(job, 'sleep 1000 & helper=$!; "$@" >log & child=$!\n'
               'while [ -d /proc/$child ] && [ ! -e stop ]; do sleep 0.02; done; [ -e stop ] || exit 5\n'
               'wait $child; cat /proc/$helper/comm >name; env kill $helper; wait $helper; echo $? >status')
    kill_twice(job)
    assert end(job) == 0 and (text(job, "name"), text(job, "status")) == ("sleep\n", "143\n")


@pytest.mark.parametrize("follow", ["-f", "-F"])
def test_a_script_may_follow_its_log(job, follow):
    start(job, f'mkdir logs; : >logs/log; tail -n +1 {follow} logs/log >copy & "$@" >>logs/log\n'
               'until cmp -s logs/log copy; do sleep 0.02; done; kill $!')
    kill_twice(job)
    assert end(job) == 0
    check_log(text(job, "copy"))


@pytest.mark.parametrize("script", [
    'mkfifo pipe; cat pipe >log & "$@" >pipe; wait; rm pipe',
    'mkfifo pipe; cat pipe >log & exec 3>pipe; rm pipe; "$@" >&3; exec 3>&-; wait',
    'mkfifo pipe; cat pipe >log & "$@" >first; cat first >pipe; wait',
    'mkfifo pipe; exec 3<>pipe; echo token >&3; "$@" >log; echo last >pipe; read a <&3; read b <&3; [ $a$b = tokenlast ]',
], ids=["filter", "unlinked", "waits-to-open", "tokens"])
def test_a_script_may_use_a_named_pipe(job, script):
    start(job, script)
    kill_twice(job)
    assert end(job) == 0
    check_log(text(job, "log"))


def test_a_named_pipe_that_is_open_twice_gets_its_bytes_back_once(job):
    holder = ("import os, subprocess, sys; ends = [os.open('pipe', os.O_RDWR) for _ in 'ab']; os.write(ends[0], b'token'); "
              "subprocess.run(sys.argv[1:], check=True); os.write(ends[1], b'.'); print('got', os.read(ends[1], 99).decode())")
    os.mkfifo(job.folder / "pipe")
    job.start(sys.executable, "-c", holder, *PROGRAM, flags=PROTECT)
    kill_twice(job)
    assert end(job) == 0 and "got token.\n" in job.stdout


def test_a_step_in_the_background_runs_once(job):
    start(job, ': >log; (until [ -s log ]; do sleep 0.02; done; echo converted >>steps) & "$@" >log || exit; wait')
    job.wait_until((job.folder / "steps").exists, "the step")
    await_fresh_checkpoint(job)
    kill_twice(job)
    assert end(job) == 0 and text(job, "steps") == "converted\n"


def python_program(before="", after=""):
    return [sys.executable, "-c", f"""import ctypes, os, threading, time
def work():
    {before}
    mpi = ctypes.CDLL("{LIBRARY}")
    mpi.MPI_Init(None, None)
    {after}
    print("running", flush=True)
    while not os.path.exists("stop"):
        time.sleep(0.01)
    mpi.MPI_Finalize()
"""]


def run_through_a_kill(job, *command):
    job.start(*command, flags=ON_DEMAND)
    job.wait_for_output("^running")
    save(job)
    assert kill_rank(job, 0)["version"] > 0
    job.wait_until(lambda: any(event["state"] == "restored" for event in job.events("checkpoint")), "the restore")


@pytest.mark.parametrize("call", ["work()", "threading.Thread(target=work).start()"], ids=["main", "thread"])
def test_what_a_program_does_before_it_loads_mpi_happens_once(job, call):
    *command, source = python_program(before='os.mkdir("results")')
    run_through_a_kill(job, *command, source + call)
    assert end(job) == 0 and generation(job) == 1


def test_a_command_that_a_rank_has_left_in_the_background_goes_on(job):
    command = "(until [ -e go ]; do sleep 0.02; done; echo plotted >>plot) &"
    *python, source = python_program(after=f'os.system("{command}")')
    run_through_a_kill(job, *python, source + "work()")
    (job.folder / "go").touch()
    job.wait_until(lambda: processes.text_of(job.folder / "plot") == "plotted\n", "the command")
    assert end(job) == 0


def test_a_restored_program_has_its_executable_its_stack_and_its_cores(job):
    core = max(os.sched_getaffinity(0))
    start(job, f'ulimit -S -s 1000000; taskset -c {core} "$@" >log; exit')
    kill_twice(job)
    pid = program_of(job)
    assert Path(f"/proc/{pid}/exe").samefile(ORDINARY) and os.sched_getaffinity(pid) == {core}
    assert str(1000000 << 10) in processes.read(pid, "limits")
    assert end(job) == 0


def test_wrappers_move_off_a_lost_node_and_go_on_in_another_run(new_job):
    script = 'mkdir run.$TOCSIN_RANK || exit; exec >run.$TOCSIN_RANK/$$; echo begun; "$@" || exit; echo ended'
    flags = [*ON_DEMAND, "--checkpoint-dir", "saved"]
    job = new_job()
    start(job, script, ranks=3, nodes=3, flags=flags)
    save(job)
    assert kill_nodes(job, 2)["version"] > 0
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85

    folder, job = job.folder, new_job()
    job.folder = folder
    start(job, script, ranks=3, nodes=3, flags=flags)
    assert end(job) == 0
    for rank in range(3):
        (log,) = (folder / f"run.{rank}").iterdir()
        assert log.read_text().startswith("begun\nrunning") and log.read_text().endswith(f"rank={rank}\nended\n")


def test_a_wrappers_log_survives_a_silent_node(job):
    start(job, 'exec >log.$TOCSIN_RANK; echo begun; "$@" || exit 1; echo ended', ranks=3, nodes=3,
          flags=[*PROTECT, "--stall-timeout", "4s"])
    await_checkpoint(job)
    await_rollback(job, lambda: job.freeze_nodes(0))
    await_checkpoint(job)
    job.thaw_nodes(0)
    job.wait_for_output("node 0 .* evicted")
    assert end(job) == 0
    check_log(text(job, "log.0"), "begun\n", "\nended\n")


def test_a_rollback_that_fails_leaves_the_files_as_the_fault_did(job):
    start(job, 'rm -f restart; (until [ -e go ]; do sleep 0.02; done; echo ours >notes; echo noted) &\n'
               '"$@" >log; rm notes', flags=ON_DEMAND)
    job.wait_until(lambda: "step" in processes.text_of(job.folder / "log"), "the program")
    (job.folder / "restart").write_text("ten days of work\n")
    before = text(job, "log")
    save(job)
    (job.folder / "go").touch()
    job.wait_for_output("^noted")
    with (job.folder / "notes").open("a") as notes:
        notes.write("theirs\n")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    assert job.wait() == 1 and "somebody else" in job.stderr
    assert (text(job, "restart"), text(job, "notes")) == ("ten days of work\n", "ours\ntheirs\n")
    assert text(job, "log").startswith(before)


@pytest.mark.parametrize("number, commands", [(signal.SIGKILL, 4200), (signal.SIGTERM, 1)], ids=["kill", "term"])
def test_a_wrapper_cannot_hide_a_kill_that_comes_after_mpi_finalize(job, number, commands):
    *python, source = python_program()
    source += """work()
print("finalized", os.getpid(), flush=True)
while not os.path.exists("write"):
    time.sleep(0.01)
open("results", "w")"""
    script = f'"$@"; [ -e results ] || for i in $(seq {commands}); do (:); done; true'
    (job.folder / "stop").touch()
    job.start("sh", "-c", script, "sh", *python, source, flags=ON_DEMAND)
    job.wait_for_output("^finalized")
    await_rollback(job, lambda: os.kill(int(job.stdout.split()[-1]), number))
    assert end(job, "write") == 0 and (job.folder / "results").exists()


def test_a_signal_that_a_script_has_sent_is_still_waiting_after_a_rollback(job):
    helper = ("import os, signal, time\nsignal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])\nos.mkdir('ready')\n"
              "while not os.path.exists('stop'): time.sleep(0.02)\nsignal.pthread_sigmask(signal.SIG_SETMASK, [])")
    start(job, f'{sys.executable} -c "{helper}" & until [ -e ready ]; do sleep 0.02; done\n'
               'kill $!; "$@" >log; wait $!; echo $? >status')
    kill_twice(job)
    assert end(job) == 0 and text(job, "status") == "143\n"


def test_a_wrapper_may_end_its_program_on_purpose(job):
    start(job, '"$@" >log & until [ -e enough ]; do sleep 0.02; done; kill $!; wait $!; exit 9')
    kill_twice(job)
    assert end(job, "enough") == 9


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGBUS, signal.SIGSTOP], ids=["kill", "bus", "stop"])
def test_a_fault_behind_a_wrapper_begins_the_rollback_again(job, tmp_path, number):
    """Rank 1 holds the rollback open."""
    gate = Gate(tmp_path / "gate")
    script = f'[ $TOCSIN_RANK = 0 ] || exec sh -c \'{gate.wrapper[2]}\' sh "$@"; "$@"; exit'
    start(job, script, ranks=2, flags=[*ON_DEMAND, "--stall-timeout", "3s"])
    job.wait_for_output("^running", count=2)
    save(job)
    with gate.closed():
        kill_program(job, 1)
        restored = job.wait_until(lambda: [event for event in job.events("start") if event["cause"] == "restored"],
                                  "rank 0's program")
        os.kill(restored[0]["pid"], number)
        # Once it is parked, only a signal that cannot be blocked reaches it before the ranks go on.
        if number != signal.SIGBUS:
            job.wait_until(lambda: generation(job) == 2, "another rollback")
    finish(job, 2)
    assert generation(job) == 2


def test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper(job, tmp_path):
    """The gate holds the program's own restore up. The signal is queued, since one from `kill` is a fault in any process."""
    gate = Gate(tmp_path / "gate")
    script = f'ulimit -c 0; sh -c \'{gate.wrapper[2]}\' sh "$@"; status=$?; echo "ended with $status"; exit $status'
    start(job, script, flags=ON_DEMAND)
    job.wait_for_output("^running")
    save(job)
    with gate.closed():
        kill_rank(job, 0)  # That is the wrapper. If the program were killed, the wrapper might live to report it.
        restoring = job.wait_until(lambda: [event["pid"] for event in job.events("start") if event["cause"] == "restored"], "the program")[0]
        assert ctypes.CDLL(None).sigqueue(restoring, signal.SIGBUS, None) == 0
        job.wait_until(lambda: generation(job) == 2, "another rollback")
    finish(job, 1)
    assert "SIGBUS" in job.events("death")[-1]["cause"]
    assert re.findall("ended with (.*)", job.stdout) == ["0"]


@pytest.mark.parametrize("victim", ["sh", "timeout"])
@pytest.mark.parametrize("flags", [[], PROTECT], ids=["unprotected", "protected"])
def test_a_wrapper_that_stays_stopped_is_killed(job, flags, victim):
    start(job, 'timeout --foreground 1h "$@"; exit', flags=[*flags, "--stall-timeout", "2s"])
    job.wait_for_output("^running")
    processes.strike(named(job, victim), signal.SIGSTOP)
    job.wait_until(lambda: job.events("death"), "the death")
    assert "stayed stopped" in job.events("death")[0]["cause"]
    assert end(job) == (0 if flags else 128 + signal.SIGKILL)


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("change", ["os.setegid(65534)", "os.setresuid(65534, 0, 0)", "libc.unshare(0x10000000) and print('no namespace')"],
                         ids=["group", "user", "user namespace"])
def test_a_rank_that_runs_as_another_user_is_named(job, change):
    job.start(sys.executable, "-c", f"import ctypes, os, time\nlibc = ctypes.CDLL(None)\n{change}\n{WAITS_IN_MPI}", flags=PROTECT)
    job.wait_until(lambda: not job.running() or any(event["state"] == "saved" for event in job.events("checkpoint")), "a checkpoint")
    (job.folder / "go").touch()
    status = job.wait()
    if "no namespace" in job.stdout:
        pytest.skip("user namespaces are not allowed")
    assert status == 1 and "rank 0 runs as another user or group" in job.stderr


def test_a_rank_may_be_a_fork_of_the_process_that_has_loaded_mpi(job):
    forks = f"import ctypes, os, time\nctypes.CDLL('{LIBRARY}')\nif os.fork(): exit(os.wait()[1] != 0)"
    job.start(sys.executable, "-c", f"{forks}\n{WAITS_IN_MPI}", ranks=2, flags=PROTECT)
    for rank in range(2):
        await_checkpoint(job)
        assert kill_rank(job, rank)["version"] > 0
    (job.folder / "go").touch()
    assert job.wait() == 0 and generation(job) == 2


def test_a_wrapper_that_cannot_be_saved_is_named(job, tmp_path):
    (tmp_path / "static.c").write_text(
        "#include <unistd.h>\n#include <sys/wait.h>\n"
        "int main(int, char** words) { return fork() ? wait(0) < 0 : execv(words[1], words + 1); }")
    subprocess.run(["c++", "-static", "-o", tmp_path / "static", tmp_path / "static.c"], check=True)
    job.start(tmp_path / "static", *PROGRAM, flags=PROTECT)
    assert job.wait() == 1
    assert "rank 0 has a wrapper" in job.stderr and "static) that cannot load" in job.stderr


@pytest.mark.parametrize("rollbacks", [0, 1])
def test_a_helper_that_the_job_itself_kills_is_no_fault(job, rollbacks):
    job.start(program("killed_helpers"), flags=PROTECT)
    if rollbacks:
        await_checkpoint(job)
        kill_rank(job, 0)
    (job.folder / "go").touch()
    assert job.wait() == 0
    assert job.records("helpers") == [{"killed": 7}] and generation(job) == rollbacks
