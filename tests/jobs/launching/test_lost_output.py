"""Status 0 means that all output has arrived, and a checkpoint stands only on output that has."""

import os
import signal
import subprocess
import sys
import time

import pytest
from harness import SANITIZED, program, tool
from harness.processes import text_of
from harness.shared_folder import Mount
from recovering import checkpoints, finish, latest_restore, wait_for_checkpoint

PRINTER = program("printer")
PROTECT = ["--protect", "--checkpoint-every", "100ms", "--protect-ignore", "marks"]
protected = pytest.mark.skipif(SANITIZED, reason="a process under a sanitizer cannot be saved")


@pytest.fixture
def marks(job):
    (job.folder / "marks").mkdir()
    return job.folder / "marks"


def saved(job):
    return [event for event in job.events("checkpoint") if event["state"] == "saved"]


def wait_for_a_later_checkpoint(job, marks):
    job.wait_until((marks / "printed").exists, "the lines to be printed")
    now = time.time_ns()
    job.wait_until(lambda: any(event["parked_ns"] > now for event in saved(job)), "a checkpoint")


def lines(count):
    return {f"line {number} of the results" for number in range(count)} | {"energy = 42"}


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_full_disk_fails_the_job(job, nodes):
    with open("/dev/full", "w") as full:
        job.start("echo", "the result", ranks=2, nodes=nodes, stdout=full)
    assert job.wait() == 1
    assert "standard output could not be written: No space left on device" in job.stderr


def test_every_host_fails_if_one_has_lost_output(job):
    job.plan("echo", "the result", ranks=2, nodes=2)
    job.start_node(0)
    with open("/dev/full", "w") as full:
        job.start_node(1, stdout=full)
    job.wait()
    assert [launcher.returncode for launcher in job.launchers] == [1, 1]


@pytest.mark.parametrize("full, status", [("stream", 0), ("copy", 1)])
def test_with_an_output_folder_its_files_decide(job, full, status):
    (job.folder / "logs").mkdir()
    if full == "copy":
        (job.folder / "logs/node-0.out").symlink_to("/dev/full")
    with open("/dev/full" if full == "stream" else "/dev/null", "w") as output:
        job.start("echo", "the result", flags=["--output-dir", "logs"], stdout=output)
    assert job.wait() == status and "No space left on device" in job.stderr


@protected
def test_half_of_a_line_is_kept_in_the_checkpoint(job, marks):
    job.start(PRINTER, 10, ranks=3, nodes=3, flags=PROTECT)
    wait_for_a_later_checkpoint(job, marks)
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (marks / "go").touch()
    assert job.wait() == 0 and lines(10) <= set(job.stdout.splitlines())


@protected
def test_no_checkpoint_is_confirmed_while_earlier_lines_wait_on_the_node(job, marks):
    # The lines fit into two pipes, but not into the one that has no reader yet.
    job.plan(PRINTER, 4000, ranks=3, nodes=3, flags=PROTECT)
    launchers = [job.start_node(node, stdout=subprocess.PIPE) for node in range(3)]
    job.wait_until((marks / "printed").exists, "the lines to be printed")
    time.sleep(1)  # Time for checkpoints that must not be confirmed.
    job.kill_nodes(2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (marks / "go").touch()
    readers = [job.launch("cat", stdin=launcher.stdout) for launcher in launchers]
    assert job.wait() == 0 and all(reader.returncode == 0 for reader in readers)
    assert lines(4000) <= set(job.stdout.splitlines())


def test_a_job_empties_an_old_copy_but_not_that_of_a_job_that_runs(job):
    def start(script):
        return job.launch(tool("mpiexec"), "--output-dir", "logs", "sh", "-c", script)

    copy = job.folder / "logs/node-0.out"
    first = start("echo early; until [ -e end ]; do sleep 0.01; done; echo late")
    job.wait_until(lambda: text_of(copy), "the first line")
    assert job.wait_for_exit(start("true")) == 0
    (job.folder / "end").touch()
    assert job.wait_for_exit(first) == 0 and copy.read_text() == "early\nlate\n"
    assert job.wait_for_exit(start("echo new")) == 0 and copy.read_text() == "new\n"


def test_nor_does_it_where_locks_stay_on_one_host(job):
    def start(host, script):
        return job.launch(*host.enter(job.folder), tool("mpiexec"), "--output-dir", "logs", "sh", "-c", script)

    server, logs = job.folder / "server", job.folder / "logs"
    server.mkdir(), logs.mkdir()
    with Mount(server, logs, by_paths=True) as one, Mount(server, logs, by_paths=True) as other:
        first = start(one, "echo early; until [ -e end ]; do sleep 0.01; done; echo late")
        job.wait_until(lambda: text_of(server / "node-0.out"), "the first line")
        assert job.wait_for_exit(start(other, "echo twin")) == 0
        (job.folder / "end").touch()
        assert job.wait_for_exit(first) == 0
        assert job.wait_for_exit(start(one, "echo new")) == 0
    assert {path.name: path.read_text() for path in server.glob("*.out*")} == {"node-0.out": "new\n", "node-0.out.1": "early\nlate\n"}


@protected
def test_a_job_that_resumes_keeps_its_earlier_copy(job, marks):
    flags = [*PROTECT, "--checkpoint-dir", "saved", "--output-dir", "logs"]
    job.start(PRINTER, 10, flags=flags)
    wait_for_a_later_checkpoint(job, marks)
    job.launchers[0].send_signal(signal.SIGTERM)
    assert job.wait() == 85
    (marks / "go").touch()
    job.start(PRINTER, 10, flags=flags).wait()
    assert job.launchers[1].returncode == 0
    assert (job.folder / "logs/node-0.out").read_text().count("line 0 of") == 1
    assert "energy = 42\n" in (job.folder / "logs/node-0.out").read_text()


@pytest.mark.parametrize("flags", [[], pytest.param(["--protect"], marks=protected)], ids=["plain", "protected"])
@pytest.mark.parametrize("script", [
    "exec > >(text=$(cat); sleep 2; echo $text >results); sleep 1000 & exec echo result",
    "mkfifo pipe; (exec 3<pipe; text=$(cat <&3); sleep 2; echo $text >results) & exec echo result >pipe",
], ids=["substituted", "named"])
def test_a_filter_that_a_wrapper_has_left_is_waited_for(run, script, flags):
    job = run("bash", "-c", script, flags=flags)
    assert job.status == 0 and (job.folder / "results").read_text() == "result\n"


def test_one_that_never_ends_is_killed_and_fails_the_job(run):
    job = run("bash", "-c", "exec true > >(exec sleep 1000)", flags=["--outage-timeout", "5s"])
    assert job.status == 1 and "sleep (pid" in job.stderr


def test_a_monitor_that_was_fed_by_a_pipe_is_no_filter(run):
    script = 'echo fed | { cat >new; mv new fed; exec sleep 1000; } & until [ -e fed ]; do sleep 0.01; done; "$@"'
    assert run("sh", "-c", script, "wrapper", program("rank_failure"), "wait", 0, "after_init", "never").status == 0


@pytest.mark.parametrize("closing, status", [(">&-", 1), (">&- 2>/dev/null", 1), ("2>&-", 0), ("<&-", 0)])
def test_output_to_a_closed_stream_fails_the_job(run, closing, status):
    assert run("echo", "result", under=["sh", "-c", f'exec "$@" {closing}', "sh"]).status == status


@protected
def test_a_pipe_that_is_withheld_from_the_ranks_refuses_writes(job):
    script = 'test -L /proc/self/fd/3 && ! echo lost >&3 && ! cat /dev/fd/3 && "$@" && ! echo lost >&3'
    job.start("sh", "-c", script, "wrapper", program("sums_input"), flags=PROTECT,
              under=["sh", "-c", 'true | "$@" 3<&0 </dev/null', "sh"])
    assert job.wait() == 0


QUICK = [program("rank_failure"), "wait", 0, "after_init", "never"]


@pytest.mark.parametrize("flags", [[], pytest.param(PROTECT, marks=protected)], ids=["plain", "protected"])
@pytest.mark.parametrize("script", ['"$@"; sleep 0.1; (sleep 5; touch copied) &', "(sleep 5; touch copied) &"],
                         ids=["after_the_program", "with_no_program"])
def test_a_background_step_is_waited_for(run, script, flags):
    job = run("sh", "-c", script, "wrapper", *QUICK, flags=flags)
    assert job.status == 0 and (job.folder / "copied").exists()


EARLY_STEPS = {
    "sleeps": "sleep 8; sleep 6",
    "loops": "for round in 1 2 3 4; do sleep 2; done",
    "waits_in_silence": f"{sys.executable} -c 'import os, select; select.select([os.pipe()[0]], [], [], 8)'",
    "polls": "until [ -e ended ]; do sleep 8; done",
    "waits_for_a_time": f"{sys.executable} -c 'import time; time.sleep(9)'",
    "sends": f"{sys.executable} -c 'import os, select\nidle = os.pipe()[0]\n"
             "for _ in range(160): os.write(1, bytes(1 << 20)), select.select([idle], [], [], 0.05)' >/dev/null",
}


@pytest.mark.parametrize("flags", [[], pytest.param(PROTECT, marks=protected)], ids=["plain", "protected"])
@pytest.mark.parametrize("name", EARLY_STEPS)
def test_a_step_that_began_before_the_program_is_waited_for(run, name, flags):
    job = run("sh", "-c", f'({EARLY_STEPS[name]}; touch copied) & sleep 0.5; "$@"; touch ended', "wrapper", *QUICK, flags=flags)
    assert job.status == 0 and (job.folder / "copied").exists()


def test_a_step_is_judged_by_its_own_ranks_mpi_init(job):
    """It begins after that, and before the MPI_Init of a spawned process."""
    (job.folder / "model.c").write_text("""
        #include <mpi.h>
        #include <stdlib.h>
        int main(int count, char** words) {
          MPI_Comm other;
          MPI_Init(&count, &words);
          MPI_Comm_get_parent(&other);
          if (other == MPI_COMM_NULL) {
            if (system("sleep 0.1; (for round in 1 2 3 4 5 6 7 8 9; do sleep 1; done; touch copied) & sleep 0.1") != 0) return 9;
            MPI_Comm_spawn(words[0], MPI_ARGV_NULL, 1, MPI_INFO_NULL, 0, MPI_COMM_SELF, &other, MPI_ERRCODES_IGNORE);
          }
          return MPI_Finalize();
        }""")
    subprocess.run([tool("mpicc"), "model.c", "-o", "model"], cwd=job.folder, check=True)
    assert job.start("./model").wait() == 0 and (job.folder / "copied").exists()


def test_a_step_that_never_ends_is_killed_and_fails_the_job(run):
    job = run("sh", "-c", "(sleep 1000; touch copied) &", flags=["--outage-timeout", "5s"])
    assert job.status == 1 and "left running" in job.stderr


@pytest.mark.parametrize("monitor", ["while sleep 1000; do :; done", "while sleep 1; do :; done", "setsid tail -f /dev/null"])
def test_a_monitor_that_has_to_be_killed_is_named_and_fails_the_job(run, monitor):
    job = run("sh", "-c", f'{monitor} & "$@"', "wrapper", *QUICK, flags=["--outage-timeout", "5s"])
    assert job.status == 1 and job.stderr.count("left running, was killed") == 1


@pytest.mark.parametrize("apart", ["timeout 1h", "setsid"])
@pytest.mark.parametrize("watched", ["", "-n $$"], ids=["plain", "names a pid"])
def test_the_monitor_of_a_script_that_was_killed_is_no_failure(job, apart, watched):
    script = f'{apart} tail -f /dev/null {watched} & echo $$ >script.$TOCSIN_RANK; "$@"; status=$?; kill $!; exit $status'
    job.start("sh", "-c", script, "wrapper", *checkpoints(), ranks=2, flags=["--outage-timeout", "8s"])
    wait_for_checkpoint(job)
    pid = latest_restore(job)[1]["pid"]
    os.kill(int((job.folder / "script.1").read_text()), signal.SIGKILL)
    job.wait_until(lambda: latest_restore(job)[1]["pid"] != pid, "the repair")
    assert finish(job, 2) and job.status == 0


def test_work_that_a_killed_script_began_just_once_is_waited_for(job):
    work = "until test -e stop; do sleep 0.1; done; sleep 3; touch copied"
    script = f'if [ $TOCSIN_RANK = 1 ] && mkdir lock; then echo $$ >script; setsid sh -c "{work}" & fi; "$@"; exit'
    job.start("sh", "-c", script, "wrapper", *checkpoints(), ranks=2)
    wait_for_checkpoint(job)
    pid = latest_restore(job)[1]["pid"]
    os.kill(int((job.folder / "script").read_text()), signal.SIGKILL)
    job.wait_until(lambda: latest_restore(job)[1]["pid"] != pid, "the repair")
    assert finish(job, 2) and job.status == 0 and (job.folder / "copied").exists()


def test_a_monitor_that_its_script_ends_is_no_failure(run):
    assert run("sh", "-c", 'while sleep 1000; do :; done & "$@"; kill $!', "wrapper", *QUICK).status == 0
