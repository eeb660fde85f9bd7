"""Each process has one pid, one start time and one processor time in all eyes, and a family has one clock."""

import subprocess

import pytest
from gating import ON_DEMAND, checkpoint_at, model, open_gate, roll_back_at, start
from harness import HAS_ROOT, tool
from protected_processes.test_protect_ids import host
from protecting import needs_images

pytestmark = needs_images

# The pid, the parent, the group, the start time, and the ticks of processor time.
STAT = """
def stat(pid):
    fields = open(f"/proc/{pid}/stat").read().split()
    return [int(fields[index]) for index in (0, 3, 4, 21)] + [int(fields[13]) + int(fields[14])]
"""

# It answers each line of its input with the value of that expression.
COMMAND = """
class Command(subprocess.Popen):
    WORDS = [sys.executable, "-Suc", "import ctypes, os, signal, sys, threading, time\\nfor line in sys.stdin: print(eval(line))"]
    def __init__(self, *before):
        super().__init__([*before, *self.WORDS], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True, bufsize=1)
    def ask(self, question):
        self.stdin.write(question + "\\n")
        return eval(self.stdout.readline())
    def check_ids(self):
        assert self.ask("os.getpid(), threading.get_native_id(), os.getppid(), os.getpgrp()") == (self.pid, self.pid, os.getpid(), os.getpgrp())
        self.ask("signal.pthread_sigmask(signal.SIG_BLOCK, [10]) and 0, signal.raise_signal(10)")
        assert self.ask("signal.sigwaitinfo([10]).si_pid") == self.pid
        assert os.listdir(f"/proc/{self.pid}/task") == [str(self.pid)]
    def finish(self):
        self.stdin.close()
        assert os.waitpid(self.pid, 0) == (self.pid, 0)
        self.returncode = 0
"""


def resume(new_job, scenario, hosts):
    """Stops the job at its first gate, and returns the one that goes on under the second of `hosts`."""
    first, second = new_job(), new_job()
    second.folder = first.folder
    command, flags = model(first.folder, scenario), [*ON_DEMAND, "--checkpoint-dir", "saved", "--protect-ignore", first.folder / "gates"]
    checkpoint_at(first.start(*command, flags=flags, under=hosts[0]), 1, "--stop")
    assert first.wait() == 85
    (first.folder / "events.jsonl").unlink()
    open_gate(second, 1)
    return second.start(*command, flags=flags, under=hosts[1])


def test_a_process_stays_who_it_is_through_exec_and_further_rollbacks(job):
    start(job, STAT + COMMAND + """
old = Command("sh", "-c", 'echo; read line; exec "$@"', "sh")
old.stdout.readline()
identities = [stat(pid)[:4] for pid in ("self", old.pid)]
time.sleep(0.02)
gate()
old.stdin.write("\\n")
new = Command()
identities.append(stat(new.pid)[:4])
for _ in range(2):
    old.check_ids(), new.check_ids()
    gate()
    assert [stat(pid)[:4] for pid in (os.getpid(), old.pid, new.pid)] == identities and stat("self")[:4] == identities[0]
for command in old, new:
    command.check_ids(), command.finish()
""")
    roll_back_at(job, 1, 2, 3)
    assert job.wait() == 0


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("executes", [False, True], ids=["fork", "exec"])
def test_no_new_process_gets_the_pid_of_a_restored_one(new_job, executes):
    job = resume(new_job, COMMAND + f"""
def note_pid():
    os.mkdir(f"scratch.{{os.getpid()}}")
    yield
    os.rmdir(f"scratch.{{os.getpid()}}")
old = Worker(note_pid)
gate()
gate()
has_old_pid = False
while not has_old_pid:  # A passing thread of the agent may take the pid first.
    with open("/proc/sys/kernel/ns_last_pid", "w") as last:
        last.write(str(old.pid - 1))
    new = Command() if {executes} else Worker(note_pid)
    assert new.pid != old.pid
    new.check_ids() if {executes} else os.stat(f"scratch.{{new.pid}}")
    new.finish()
    has_old_pid = new.pid % 2**22 == old.pid
old.finish()
""", hosts=(host(5000), host(100)))
    checkpoint_at(job, 2)  # The agent has then started its lasting threads.
    open_gate(job, 2)
    assert job.wait() == 0


@pytest.mark.usefixtures("as_root")
@pytest.mark.parametrize("whose", ["own", "child"])
def test_nor_does_a_spawned_process_or_its_child(new_job, whose):
    job = resume(new_job, COMMAND + f"""
SELF, NO_INFO, other = 0x44000001, 0x1c000000, ctypes.c_int()
def aim_at(pid):
    with open("/proc/sys/kernel/ns_last_pid", "w") as last:
        last.write(str(pid - 1))
mpi.MPI_Comm_get_parent(ctypes.byref(other))
if len(sys.argv) > 1:
    taken, pid = int(sys.argv[1]), os.getpid()
    while {whose == "child"} and pid % 2**22 != taken:
        aim_at(taken)
        (new := Command()).check_ids(), new.finish()
        pid = new.pid
    assert pid != taken and os.readlink("/proc/self") == str(os.getpid())
    open(f"pid.{{pid}}", "w").close()
else:
    taken = os.getpid()
    gate(), gate()
    # The agent's threads and the launcher's checks may take the pid first.
    for ahead in itertools.cycle(range(4)):
        if {whose == "own"}: aim_at(taken - ahead)
        words = (ctypes.c_char_p * 4)(b"-B", b"model.py", b"%d" % taken, None)
        mpi.MPI_Comm_spawn(sys.executable.encode(), words, 1, NO_INFO, 0, SELF, ctypes.byref(other), None)
        mpi.MPI_Barrier(other)
        if os.path.exists(f"pid.{{taken + 2**22}}"): break
        mpi.MPI_Comm_disconnect(ctypes.byref(other))
    gate()
if len(sys.argv) > 1: mpi.MPI_Barrier(other)
mpi.MPI_Comm_disconnect(ctypes.byref(other))
""", hosts=(host(5000), host(100)))
    checkpoint_at(job, 2)
    open_gate(job, 2)
    checkpoint_at(job, 3)
    open_gate(job, 3)
    assert job.wait() == 0


def test_signals_and_locks_name_a_worker_by_its_known_pid(job):
    start(job, """
file = open("locked", "w")
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
def call_out():
    fcntl.lockf(file, fcntl.LOCK_EX), os.setpgid(0, 0)
    for _ in range(2):
        yield os.kill(os.getppid(), signal.SIGUSR1)
worker = Worker(call_out)
gate()
assert signal.sigwaitinfo([signal.SIGUSR1]).si_pid == worker.pid
worker.step()
assert signal.sigwaitinfo([signal.SIGUSR1]).si_pid == os.getpgid(worker.pid) == worker.pid
assert struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, bytes(32)))[4] == worker.pid
worker.finish()
""")
    roll_back_at(job, 1)
    assert job.wait() == 0


def test_processor_time_goes_to_the_parent_and_not_to_a_later_child(job):
    start(job, STAT + """
def compute():
    while time.process_time() < 0.3: pass
    yield
def stay_idle():
    yield
    assert time.process_time() < inherited and os.times().children_user == 0
worker = Worker(compute)
gate()
assert stat(worker.pid)[4] >= 28
os.write(worker.orders, b".")
assert sum(os.wait4(worker.pid, 0)[2][:2]) >= 0.28 and sum(os.times()[2:4]) >= 0.27
while (inherited := time.process_time()) < 1: pass
gate()
worker = Worker(stay_idle)
gate()
worker.finish()
assert sum(os.times()[2:4]) >= 0.27
""")
    roll_back_at(job, 1, 2, 3)
    assert job.wait() == 0


# It is given an instant of the near past. Each of its waits is for a short time, unless the deadline is a day off.
WAITS = r"""#define _GNU_SOURCE
#include <assert.h>
#include <errno.h>
#include <linux/futex.h>
#include <stdlib.h>
#include <sys/syscall.h>
#include <sys/timerfd.h>
#include <time.h>
#include <unistd.h>
static long last;
static struct timespec advance(void) {
  struct timespec now, direct;
  syscall(SYS_clock_gettime, CLOCK_MONOTONIC, &direct);
  clock_gettime(CLOCK_MONOTONIC, &now);
  assert(now.tv_sec * 1000000000 + now.tv_nsec >= last && now.tv_sec < last / 1000000000 + 3600 && labs(now.tv_sec - direct.tv_sec) < 3600);
  last = now.tv_sec * 1000000000 + now.tv_nsec + 30000000;
  return (struct timespec){last / 1000000000, last % 1000000000};
}
int main(int count, char** words) {
  last = atol(words[1]);
  struct timespec deadline = advance();
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &deadline, NULL);
  deadline = advance();
  syscall(SYS_futex, &count, FUTEX_WAIT_BITSET_PRIVATE, count, &deadline, NULL, -1);
  deadline = advance();
  long waiter[] = {count, (long)&count, 0x82};  // For futex_waitv, which is from Linux 5.16.
  if (syscall(449, waiter, 1, 0, &deadline, CLOCK_MONOTONIC) < 0 && errno == ENOSYS) usleep(30000);
  int timer = timerfd_create(CLOCK_MONOTONIC, 0);
  timerfd_settime(timer, TFD_TIMER_ABSTIME, &(struct itimerspec){.it_value = advance()}, NULL);
  assert(read(timer, &deadline, 8) == 8);
  advance();
}"""


@pytest.mark.parametrize("uptimes", [(0, 86400), (86400, 0)], ids=["older", "younger"])
def test_commands_share_their_ranks_clock_on_a_host_with_another_uptime(new_job, tmp_path, uptimes):
    hosts = [["unshare", "--time", f"--monotonic={seconds}", f"--boottime={seconds}"] for seconds in uptimes]
    if not HAS_ROOT or subprocess.run([*hosts[0], "true"]).returncode != 0:
        pytest.skip("needs a time namespace")
    subprocess.run(["cc", "-static", "-xc", "-", "-o", tmp_path / "waits"], input=WAITS, text=True, check=True)
    job = resume(new_job, STAT + COMMAND + f"""
gate()
command = Command()
for _ in range(2):
    assert time.monotonic() <= command.ask("time.monotonic()") <= time.monotonic()
    assert stat("self")[3] <= stat(command.pid)[3] <= float(open("/proc/uptime").read().split()[0]) * 100 + 2 < stat("self")[3] + 360000
    subprocess.run(["{tmp_path}/waits", str(time.monotonic_ns())], check=True)
    gate()
command.finish()
""", hosts)
    roll_back_at(job, 2)
    open_gate(job, 3)
    assert job.wait() == 0


FINDS_ITSELF = r"""#include <mpi.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int count, char** words) {
  if (count > 1) return puts("a copy runs") < 0;
  MPI_Init(NULL, NULL);
  for (int gate = 1; gate <= 2; ++gate) {
    char name[16], before[4096] = "", after[4096] = "";
    sprintf(name, "gates/%d", gate);
    if (readlink("/proc/self/exe", before, sizeof before - 1) < 0) return 2;
    printf("at gate %d\n", gate), fflush(stdout);
    while (access(name, F_OK) != 0) usleep(5000);
    if (readlink("/proc/self/exe", after, sizeof after - 1) < 0 || strcmp(before, after) != 0) return 3;
  }
  MPI_Finalize();
  return execl("/proc/self/exe", "model", "again", NULL);
}"""


def test_a_program_with_another_dynamic_linker_still_finds_itself(job):
    (job.folder / "gates").mkdir()
    (job.folder / "linker").symlink_to("/lib64/ld-linux-x86-64.so.2")
    subprocess.run([tool("mpicc"), "-xc", "-", "-o", job.folder / "model", f"-Wl,--dynamic-linker={job.folder}/linker"],
                   input=FINDS_ITSELF, text=True, check=True)
    job.start("./model", flags=ON_DEMAND)
    roll_back_at(job, 1, 2)
    assert job.wait() == 0 and "a copy runs" in job.stdout
