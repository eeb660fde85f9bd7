"""A file on standard input is an input like any other, and the runtime's own descriptors and files are the job's."""

import os
import signal
import subprocess

import pytest
from harness import processes, tool, users
from protecting import await_rollback, kill_rank, needs_images, pid_of, tocsin
from test_protect_inherited_files import ON_DEMAND, STEPS, in_folder_of, redirecting

pytestmark = needs_images

ON_DISK = [*ON_DEMAND, "--checkpoint-dir", "saved"]
READING = [STEPS, "0:read line; echo $line >result", "@a", "0:cat >>result"]
IN_PLACE, BY_RENAME, ADDING = "printf 'new 1\\nnew 2\\n' >input", "sed -i s/old/new/ input", "echo old 3 >>input"


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder, check=True)


def kill_and_finish(job):
    await_rollback(job, lambda: os.kill(pid_of(job, 1), signal.SIGKILL))
    (job.folder / "a").touch()
    return job.wait()


@pytest.mark.parametrize("has_checkpoint, edit, flags, result", [
    (True, BY_RENAME, [], None), (True, IN_PLACE, [], None), (False, IN_PLACE, [], None), (False, BY_RENAME, [], "old 1 old 2"),
    (True, ADDING, [], "old 1 old 2 old 3"), (False, ADDING, [], "old 1 old 2 old 3"), (False, "touch input", [], "old 1 old 2"),
    (False, IN_PLACE, ["--same-files", "input"], "new 1 new 2")])
def test_a_rollback_gives_rank_0_no_other_edition_of_its_input(job, has_checkpoint, edit, flags, result):
    shell(job, "printf 'old 1\\nold 2\\n' >input")
    job.start(*READING, ranks=2, flags=[*ON_DEMAND, *flags], under=redirecting("<input"))
    job.wait_for_output("^at a")
    assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
    shell(job, edit)
    status = kill_and_finish(job)
    if result:
        assert status == 0 and (job.folder / "result").read_text().split() == result.split()
    else:
        assert status == 1 and f"{job.folder}/input" in job.stderr and "--same-files" in job.stderr


@pytest.mark.parametrize("number", [0, 3])
def test_a_job_that_starts_again_reads_the_input_that_it_had_rewritten(job, number):
    shell(job, "echo 1 >day")
    job.start(STEPS, f"0:read day <&{number}; echo $day >result; echo $((day + 10)) >day", "@a", ranks=2, nodes=2, flags=ON_DEMAND,
              under=redirecting(f"{number}<day"))
    job.wait_for_output("^at a")
    assert kill_and_finish(job) == 0 and (job.folder / "result").read_text() + (job.folder / "day").read_text() == "1\n11\n"


def test_ranks_that_start_again_write_to_the_output_that_the_job_had_removed(job):
    job.start(STEPS, "0:echo 1 >&3", "1:echo 2 >&3", "0:cp table copy; rm table", "@a", ranks=2, nodes=2, flags=ON_DEMAND,
              under=redirecting("3>table"))
    job.wait_for_output("^at a")
    assert kill_and_finish(job) == 0 and (job.folder / "copy").read_text() == "1\n2\n"


def test_so_do_processes_that_restored_ranks_spawn(job):
    steps = ["0:echo 1 >&3", "@b", "1^0:echo 2 >&3", "0:echo 3 >&3", "0:cp table copy; rm table", "@a"]
    job.start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DEMAND, under=redirecting("3>table"))
    job.wait_for_output("^at b")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "b").touch()
    job.wait_for_output("^at a")
    await_rollback(job, lambda: os.kill(pid_of(job, 0), signal.SIGKILL))
    job.wait_for_output("^at a", count=2)
    assert kill_and_finish(job) == 0 and (job.folder / "copy").read_text() == "1\n2\n3\n"


@pytest.mark.parametrize("is_edited", [False, True])
def test_a_job_that_has_rewritten_its_input_resumes_unless_somebody_else_has_too(job, new_job, is_edited):
    def start(each):
        return each.start(STEPS, "0:cat >result; echo 11 >day", "@a", flags=ON_DISK, under=redirecting("<day"))

    shell(job, "echo 1 >day")
    start(job).wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    shell(job, "touch a" + "; echo 21 >day" * is_edited)
    later = start(in_folder_of(job, new_job()))
    assert later.wait() == is_edited and (f"{job.folder}/day" in later.stderr) == is_edited


@pytest.mark.parametrize("caller, status", [('exec "$@" 3>>table', 0), ('exec 3>>table; "$@"; exit', 1)], ids=["mpiexec", "its caller"])
def test_only_the_runtimes_own_descriptor_lets_a_frozen_nodes_output_be_replaced(job, caller, status):
    def add(rank, line):
        return f"{rank}:flock 3; echo {line} >&3; flock -u 3"

    # A shell that had the test's capabilities would be hidden from the job.
    job.launch(*users.PLAINLY, "sh", "-c", caller, "sh", str(tool("mpiexec")), "-n", 2, "--local-nodes", 3, "--events", "events.jsonl",
               *ON_DEMAND, "--stall-timeout", "4s", STEPS, add(0, 1), "@b", add(1, 2), "@a", add(0, 3))
    job.wait_for_output("^at b")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "b").touch()
    job.wait_for_output("^at a")
    frozen = processes.family(next(event["pid"] for event in job.events("agent_start") if event["node"] == 1))
    processes.send(frozen, signal.SIGSTOP)
    job.wait_until(lambda: "outside the job" in job.stderr or job.stdout.count("at a") == 2, "the rollback's end")
    processes.send(frozen, signal.SIGKILL)
    (job.folder / "a").touch()
    assert job.wait() == status and ("outside the job" in job.stderr if status else (job.folder / "table").read_text() == "1\n2\n3\n")


def test_the_runtimes_own_logs_are_no_inputs_and_nobody_elses(job):
    steps = ["@b", "0:cat logs/* events.jsonl run.log >/dev/null", "0:echo one >>run.log; echo two",
             "0:until grep -q two run.log; do sleep 0.01; done; echo three >>run.log", "@a"]
    job.start(STEPS, *steps, ranks=2, nodes=2, flags=[*ON_DEMAND, "--output-dir", "logs"], under=redirecting(">>run.log"))
    job.wait_until(lambda: "at b" in processes.text_of(job.folder / "run.log"), "gate b")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "b").touch()
    job.wait_until(lambda: "at a" in processes.text_of(job.folder / "run.log"), "gate a")
    assert kill_and_finish(job) == 0


# Known issue (refuses): A job that `mpiexec` launches on other hosts cannot resume once it has rewritten the file that is its
# standard input. Give it a copy of the first contents.
@pytest.mark.xfail(raises=AssertionError, strict=True, reason="a known issue")
def test_a_job_on_other_hosts_should_resume_too_after_it_has_rewritten_its_input(job, new_site):
    def run():
        return site.launch(job, *redirecting("<day"), tool("mpiexec"), "--hosts", "h[0-1]", "-n", 2, *ON_DISK,
                           STEPS, "0:cat >result; echo 11 >day", "@a")

    site = new_site(2).start_sshd()
    shell(job, "echo 1 >day")
    first = run()
    job.wait_for_output("^at a")
    first.terminate()
    if job.wait_for_exit(first) != 85:
        pytest.fail("the job was not saved")
    (job.folder / "a").touch()
    assert job.wait_for_exit(run()) == 0


@pytest.mark.parametrize("nodes", [1, 2])
def test_restored_ranks_share_the_offset_of_an_inherited_file_without_a_name(job, nodes):
    shell(job, "seq 4 >list")
    reads = [f"{rank}:read line <&3; echo $line >>result" for rank in range(2)]
    job.start(STEPS, "0:rm list", "@b", *reads, "@a", *reads, ranks=2, nodes=nodes, flags=ON_DEMAND, under=redirecting("3<list"))
    job.wait_for_output("^at b")
    tocsin(job, "checkpoint").check_returncode()
    kill_rank(job, 0)
    (job.folder / "b").touch()
    job.wait_for_output("^at a")
    tocsin(job, "checkpoint").check_returncode()
    kill_and_finish(job)
    assert (job.folder / "result").read_text() == "1\n2\n3\n4\n"


def test_a_job_resumes_after_it_has_replaced_its_inherited_output(job, new_job):
    def start(each):
        return each.start(STEPS, "1:sed -i s/$/+/ table", "1:echo new >table", "0:(flock 3; echo 2 >&3)", "1:(flock 3; echo 4 >&3)", "@a",
                          "0:echo 7 >&3", "0:cat table >result", ranks=2, flags=ON_DISK, under=redirecting("3>>table"))

    shell(job, "echo old >table")
    start(job).wait_for_output("^at a")
    tocsin(job, "checkpoint", "--stop").check_returncode()
    job.wait()
    (job.folder / "a").touch()
    assert start(in_folder_of(job, new_job())).wait() == 0
    assert [(job.folder / name).read_text() for name in ("table", "result")] == ["new\n"] * 2
