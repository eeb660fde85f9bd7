"""A resume is held to what the run was given through its command line, a descriptor or a pipe, and to no more."""

import fcntl
import os
import signal
import subprocess
import termios
import time

import pytest
from harness import program, tool
from protecting import needs_images
from storing import ON_DEMAND, checkpoint

pytestmark = needs_images

SAVED = 85
MPIEXEC = [tool("mpiexec"), *ON_DEMAND, "--checkpoint-dir", "saved", "--events", "events.jsonl"]
STEPS = program("file_steps")


def stop_at_gate(job, *command):
    launcher = job.launch(*command)
    job.wait_for_output("^at a")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == SAVED


def test_a_programs_own_folder_has_to_lead_to_the_same_case(job):
    def point_to(case):
        (job.folder / case).mkdir(exist_ok=True)
        (job.folder / "current").unlink(missing_ok=True)
        (job.folder / "current").symlink_to(case)

    each = ["-n", 1, "-wdir", "current", STEPS, "@a"]
    command = [*MPIEXEC, *each, ":", *each]
    point_to("one")
    stop_at_gate(job, *command)
    (job.folder / "one/a").touch()
    point_to("two")
    assert job.wait_for_exit(job.launch(*command)) == 1 and "in another folder than current" in job.stderr
    point_to("one")
    assert job.wait_for_exit(job.launch(*command)) == 0


@pytest.mark.parametrize("use, status", [
    ("os.read(3, 9)", 1), ("os.pread(3, 9, 0)", 1), ("mmap.mmap(3, 0, access=mmap.ACCESS_COPY)", 1), ("pass", 0)])
def test_an_inherited_file_is_an_input_once_it_has_been_read(job, use, status):
    (job.folder / "case").write_text("11")
    wrapper = f"import mmap, os, sys; {use}; os.close(3); os.execv(sys.argv[1], sys.argv[1:])"
    command = ["sh", "-c", 'exec "$@" 3<case', "sh", *MPIEXEC, "/usr/bin/python3", "-c", wrapper, STEPS, "@a"]
    stop_at_gate(job, *command)
    (job.folder / "a").touch()
    (job.folder / "case").write_text("22")
    assert job.wait_for_exit(job.launch(*command)) == status
    assert (f"{job.folder}/case" in job.stderr) == (status == 1)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGINT])
@pytest.mark.parametrize("count", [50, 150], ids=["awaited", "unread"])
def test_a_pipe_whose_writer_is_signalled_with_the_job_has_not_ended(job, number, count):
    command = [*MPIEXEC, program("reads_numbers")]
    (job.folder / "stop").touch()
    first = job.launch(*command, stdin=subprocess.PIPE, text=True)
    print(*range(count), sep="\n", file=first.stdin, flush=True)
    job.wait_for_output(f"^read {min(count, 100) - 1}$")
    if number == signal.SIGINT:
        checkpoint(job)
    first.stdin.close()
    time.sleep(0.05)
    first.send_signal(number)
    assert job.wait_for_exit(first) == (SAVED if number == signal.SIGTERM else 128 + number)

    (job.folder / "go").touch()
    assert job.wait_for_exit(job.launch("sh", "-c", 'seq 0 199 | "$@"', "sh", *command)) == 0
    assert job.records("finished") == [{"steps": 200}] and job.stdout.count("read 0\n") == 1


@pytest.mark.parametrize("script, named", [('CASE=$0 exec "$@"', "CASE"), ('echo $0 >$0; exec "$@" 3<>$0', "descriptor 3")])
def test_a_named_run_is_still_held_to_what_it_asks_for(job, script, named):
    command = [*MPIEXEC, "--compare-variables", "all", "--run-id", "storm", STEPS, "@a"]
    stop_at_gate(job, "bash", "-c", script, "calm", *command)
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.launch("bash", "-c", script, "gale", *command)) == 1 and named in job.stderr


@pytest.mark.parametrize("first, steps, second, refusal", [
    ("", ["@a"], "3<case", "no input on descriptor 3"), ("", ["@a"], "3<>lock", None),
    ("3>>one", ["0:echo >&3", "@a"], "3>>two", "another file"), ("3>one", ["@a", "0:echo >&3"], "3>two", "another file"),
    ("3>>one", ["@a"], "3>>two", None), ("2>one 3>&2", ["@a", "0:echo >&3"], "2>two 3>&2", None)])
def test_a_descriptor_that_restored_ranks_would_ignore_is_refused(job, first, steps, second, refusal):
    def command(redirection):
        return ["sh", "-c", f'exec "$@" {redirection}', "sh", *MPIEXEC, STEPS, *steps]

    (job.folder / "case").write_text("11")
    stop_at_gate(job, *command(first))
    (job.folder / "a").touch()
    if refusal:
        assert job.wait_for_exit(job.launch(*command(second))) == 1 and refusal in job.stderr
    assert job.wait_for_exit(job.launch(*command(first if refusal else second))) == 0


def test_a_run_that_read_a_pipe_goes_on_with_the_same_bytes_in_a_file(job):
    command = [*MPIEXEC, program("reads_numbers")]
    (job.folder / "stop").touch()
    (job.folder / "numbers").write_text("".join(f"{number:1000}\n" for number in range(300)))
    first = job.launch("bash", "-c", 'exec "$@" < <(cat numbers)', "sh", *command)
    job.wait_for_output("^read 99$")
    first.terminate()
    assert job.wait_for_exit(first) == SAVED
    (job.folder / "go").touch()
    assert job.wait_for_exit(job.launch("sh", "-c", '"$@" <numbers', "sh", *command)) == 0
    assert job.records("finished") == [{"steps": 300}]


@pytest.mark.parametrize("late, status", [(b"", 0), (b"another case", 1)])
def test_a_run_with_no_input_goes_on_though_its_pipe_stays_open(job, late, status):
    command = [*MPIEXEC, "--outage-timeout", "5s", STEPS, "@a", "@b"]
    stop_at_gate(job, *command)
    (job.folder / "a").touch()
    launcher = job.launch(*command, stdin=subprocess.PIPE, bufsize=0)
    job.wait_for_output("^at b")
    launcher.stdin.write(late)
    (job.folder / "b").touch()
    assert job.wait_for_exit(launcher) == status and ("another standard input" in job.stderr) == bool(status)


@pytest.mark.parametrize("nodes", [1, 2])
def test_a_sigterm_that_also_ends_the_reader_saves_the_job_with_all_its_lines(job, nodes):
    command = [*MPIEXEC, "--local-nodes", nodes, STEPS, "0:echo unread", "@a", "0:read pid <launcher; echo late; kill $pid", "@b"]
    reading, writing = os.pipe()
    first = job.launch("bash", "-c", f'exec "$@" >&{writing}-', "sh", *command, pass_fds=[writing])
    os.close(writing)
    (job.folder / "launcher").write_text(str(first.pid))
    job.wait_until(lambda: int.from_bytes(fcntl.ioctl(reading, termios.FIONREAD, bytes(4)), "little") == len("unread\nat a\n"), "two lines")
    os.close(reading)
    (job.folder / "a").touch()
    assert job.wait_for_exit(first) == SAVED
    (job.folder / "b").touch()
    assert job.wait_for_exit(job.launch(*command)) == 0 and job.stdout == "unread\nat a\nlate\nat b\n"
