"""A file that mpiexec was started with, as by `3<input`, has one offset for all its ranks, which goes back with them."""

import fcntl
import os
import re
import signal
import sys

import pytest
from harness import HAS_ROOT, processes, program
from protecting import await_rollback, kill_nodes, kill_rank, needs_images, tocsin

STEPS = program("file_steps")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
WITHOUT_KCMP = [sys.executable, "-c", """import ctypes, os, struct, sys
code = ctypes.create_string_buffer(struct.pack("HBBI" * 4, 0x20, 0, 0, 0, 0x15, 0, 1, 312, 6, 0, 0, 0x50001, 6, 0, 0, 0x7fff0000))
libc, no_new_privileges, seccomp = ctypes.CDLL(None), 38, 22
assert libc.prctl(no_new_privileges, 1, 0, 0, 0) == 0
assert libc.prctl(seccomp, 2, struct.pack("HP", 4, ctypes.addressof(code)), 0, 0) == 0
os.execvp(sys.argv[1], sys.argv[1:])"""]


def redirecting(words):
    return ["sh", "-c", f'exec "$@" {words}', "sh"]


def as_descriptor_3(file, under=()):
    """Options for a job whose caller is the test."""
    moving = f"exec 3<&{file.fileno()}-; " * (file.fileno() != 3)
    return {"under": [*under, "bash", "-c", f'{moving}exec "$@"', "bash"], "pass_fds": [file.fileno()]}


def around_gate(before, after):
    return ["sh", "-c", f'{before}; "$@" || exit; {after}', "sh", STEPS, "@a"]


def in_folder_of(job, later):
    later.folder = job.folder
    (job.folder / "events.jsonl").unlink(missing_ok=True)
    return later


def await_restores(job, count):
    job.wait_until(lambda: sum(event["state"] == "restored" for event in job.events("checkpoint")) >= count, "the restore")


def pass_gate(job):
    (job.folder / "a").touch()
    assert job.wait() == 0


@needs_images
def test_a_rollback_to_the_start_puts_the_offsets_back(job):
    (job.folder / "input").write_text("one\ntwo\nthree\n")
    copy = "read line <&3; echo $line >&4"
    job.start(*around_gate(copy, copy), flags=ON_DEMAND, under=redirecting("3<input 4>result"))
    job.wait_for_output("^at a")
    assert kill_rank(job, 0)["version"] == 0
    pass_gate(job)
    assert (job.folder / "result").read_text() == "one\ntwo\n"


@needs_images
def test_a_rollback_to_the_start_overwrites_nothing_of_standard_output(job):
    job.start(*around_gate("echo attempt $TOCSIN_ATTEMPT >&3", "true"), flags=ON_DEMAND, under=redirecting("3>&1"))
    job.wait_for_output("^at a")
    kill_rank(job, 0)
    pass_gate(job)
    assert "attempt 0" in job.stdout and "attempt 1" in job.stdout


def test_a_restart_reads_an_input_from_its_start(job):
    (job.folder / "input").write_text("one\ntwo\n")
    script = 'read line <&3; [ $TOCSIN_ATTEMPT = 1 ] || kill -KILL $$; echo "read $line"'
    job.start("sh", "-c", script, flags=["--max-restarts", 1], under=redirecting("3<input"))
    assert job.wait() == 0 and "read one" in job.stdout


def numbered_input(job):
    (job.folder / "input").write_text("".join(f"{number}\n" for number in range(100, 200)))


def records_in(job, name):
    return sorted(map(int, (job.folder / name).read_text().split()))


COPY = "dd bs=4 count=1 status=none <&3 >&4"


@pytest.mark.parametrize("opening", ["3<input", "3<>input"])
def test_after_a_restart_all_nodes_and_the_caller_still_share_an_input(job, opening):
    numbered_input(job)
    script = f'exec 4>>result.$TOCSIN_ATTEMPT; {COPY}; "$@" || exit; {COPY.replace("&3", "&5")}'
    caller = ["sh", "-c", f'exec {opening} 5<&3; "$@" && exec 4>next && {COPY}', "sh"]
    job.start("sh", "-c", script, "sh", STEPS, "@a", ranks=4, nodes=4, flags=["--max-restarts", 1], under=caller)
    job.wait_for_output("^at a")
    job.kill_rank(3)
    job.wait_for_output("^at a", count=2)
    pass_gate(job)
    assert records_in(job, "result.1") == list(range(100, 108)) and records_in(job, "next") == [108]


def test_a_restart_leaves_the_offset_and_the_lock_of_a_file_that_only_the_caller_uses(job):
    numbered_input(job)
    with open(job.folder / "input", "rb", buffering=0) as file, open(job.folder / "input", "rb") as rival:
        fcntl.flock(file, fcntl.LOCK_EX)
        job.start(STEPS, "@a", ranks=2, nodes=2, flags=["--max-restarts", 1], **as_descriptor_3(file))
        job.wait_for_output("^at a")
        file.read(4)
        job.kill_rank(1)
        job.wait_for_output("^at a", count=2)
        with pytest.raises(BlockingIOError):
            fcntl.flock(rival, fcntl.LOCK_SH | fcntl.LOCK_NB)
        pass_gate(job)
        assert file.tell() == 4


def test_a_restarted_rank_may_lock_the_descriptor_that_its_caller_has_locked(job):
    """Another description of the file is still shut out."""
    numbered_input(job)
    locking = "flock --nonblock 3 && ! flock --nonblock --shared input true || exit 0; head -c 4 <&3 >>result"
    with open(job.folder / "input", "rb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        job.start(*around_gate(locking, "true"), ranks=1, flags=["--max-restarts", 2], **as_descriptor_3(file))
        for count in (1, 2):
            job.wait_for_output("^at a", count=count)
            job.kill_rank(0)
        job.wait_for_output("^at a", count=3)
        pass_gate(job)
    assert (job.folder / "result").read_bytes() == (job.folder / "input").read_bytes()[:4] * 3


def test_an_input_that_a_restarted_job_reads_and_later_rewinds_is_left_rewound(job):
    numbered_input(job)
    rewind = f"{sys.executable} -c 'import os; os.lseek(3, 0, 0)'"
    with open(job.folder / "input", "rb", buffering=0) as file:
        job.start(*around_gate("read line <&3", rewind), flags=["--max-restarts", 1], **as_descriptor_3(file))
        job.wait_for_output("^at a")
        job.kill_rank(0)
        job.wait_for_output("^at a", count=2)
        pass_gate(job)
        assert file.tell() == 0


def test_a_restart_leaves_the_offset_of_a_file_that_the_caller_has_locked_since(job):
    numbered_input(job)
    with open(job.folder / "input", "rb", buffering=0) as file:
        job.start(STEPS, "@a", flags=["--max-restarts", 1], **as_descriptor_3(file))
        job.wait_for_output("^at a")
        fcntl.flock(file, fcntl.LOCK_EX)
        file.read(4)
        job.kill_rank(0)
        job.wait_for_output("^at a", count=2)
        pass_gate(job)
        assert file.tell() == 4


@pytest.mark.parametrize("is_locked", [False, True])
def test_an_input_that_a_restarted_job_rewinds_at_once_is_left_rewound(job, is_locked):
    numbered_input(job)
    script = 'import os; os.read(3, 99); os.environ["TOCSIN_ATTEMPT"] == "0" and os.kill(os.getpid(), 9); os.lseek(3, 0, 0)'
    with open(job.folder / "input", "rb", buffering=0) as file:
        if is_locked:
            fcntl.flock(file, fcntl.LOCK_EX)
        job.start(sys.executable, "-c", script, flags=["--max-restarts", 1], **as_descriptor_3(file))
        assert job.wait() == 0 and file.tell() == 0


def test_a_job_that_can_restart_fails_if_its_caller_has_read_on_beside_it(job):
    numbered_input(job)
    with open(job.folder / "input", "rb", buffering=0) as file:
        job.start(*around_gate("true", "read line <&3"), flags=["--max-restarts", 1], **as_descriptor_3(file))
        job.wait_for_output("^at a")
        file.read(8)
        (job.folder / "a").touch()
        assert job.wait() == 1 and "have both gone on" in job.stderr and file.tell() == 8


@pytest.mark.parametrize("use, status", [("true", 0), ("read line <&3", 1)])
def test_an_offset_that_stays_shared_for_its_lock_allows_a_restart_until_it_has_moved(job, use, status):
    numbered_input(job)
    script = f"flock 3; {use}; [ $TOCSIN_ATTEMPT = 1 ] || kill -KILL $$"
    with open(job.folder / "input", "rb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_SH)
        job.start("sh", "-c", script, flags=["--max-restarts", 1], **as_descriptor_3(file))
        assert job.wait() == status and ("cannot restart" in job.stderr) == (status != 0)


@needs_images
def test_the_nodes_of_a_machine_that_move_to_another_go_on_sharing_an_offset(job):
    """The last machine is the spare."""
    numbered_input(job)
    job.plan(*around_gate(COPY, COPY), ranks=4, nodes=3, flags=[*ON_DEMAND, "--local-nodes", 2, "--spare-nodes", 2])
    for machine in range(3):
        job.start_node(machine, prefix=redirecting(f"3<input 4>result.{machine}"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_nodes(job, 1)
    pass_gate(job)
    assert records_in(job, "result.0") == records_in(job, "result.1") == [100, 101, 102, 103]


@needs_images
@pytest.mark.parametrize("opening", ["4>result", "4>>result"])
def test_nodes_that_come_apart_do_not_overwrite_each_other(job, opening):
    """One of the first machine's two nodes moves to the spare machine."""
    job.plan(*around_gate("true", "echo line >&4"), ranks=2, nodes=2, flags=[*ON_DEMAND, "--local-nodes", 2, "--spare-nodes", 2])
    job.start_node(0, prefix=redirecting(opening))
    job.start_node(1)
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (agent,) = job.wait_until(lambda: [event["pid"] for event in job.events("agent_start") if event["node"] == 1], "node 1 to start")
    os.kill(agent, signal.SIGKILL)
    job.wait_until(lambda: job.events("eviction"), "the node to go")
    (job.folder / "a").touch()
    if ">>" in opening:
        assert job.wait() == 0 and (job.folder / "result").read_text() == "line\n" * 2
    else:
        assert job.wait() != 0 and f"shares an offset in {job.folder}/result" in job.stderr


@needs_images
def test_a_resume_that_would_part_an_offset_is_refused_before_the_undo(job, new_job):
    command, flags = [STEPS, "0:echo used >&4", "@a", "0:echo done > kept", "@b"], [*ON_DEMAND, "--checkpoint-dir", "saved"]
    job.start(*command, ranks=2, nodes=2, flags=flags, under=redirecting("4>result"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    job.launchers[0].send_signal(signal.SIGINT)
    job.wait()
    later = new_job()
    later.folder = job.folder
    later.start_nodes(*command, ranks=2, nodes=2, flags=flags)
    assert later.wait() != 0 and "shares an offset" in later.stderr and (job.folder / "kept").exists()


@needs_images
@pytest.mark.parametrize("opening, use", [("4>result", "true"), ("4<input", "true"), ("4>result", "echo line >&4"), ("4<input", "read line <&5")])
def test_an_offset_may_be_parted_until_the_job_uses_it(job, new_job, opening, use):
    """The wrapper has a copy of the descriptor. Once parted, the job is saved and rolls back."""
    numbered_input(job)
    command, flags = around_gate("exec 5<&4", use), [*ON_DEMAND, "--checkpoint-dir", "saved"]
    job.start(*command, ranks=2, nodes=2, flags=flags, under=redirecting(opening))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    later = in_folder_of(job, new_job())
    later.start_nodes(*command, ranks=2, nodes=2, flags=flags)
    await_restores(later, 1)
    assert tocsin(later, "checkpoint").returncode == 0
    kill_rank(later, 1)
    (job.folder / "a").touch()
    assert later.wait() == 0 if use == "true" else later.wait() != 0 and "shares an offset" in later.stderr


@needs_images
def test_ranks_of_several_machines_that_resume_on_one_keep_their_own_offsets(job):
    numbered_input(job)
    command, flags = around_gate(COPY, COPY), [*ON_DEMAND, "--checkpoint-dir", "saved"]
    job.plan(*command, ranks=2, nodes=2, flags=flags)
    for node in range(2):
        job.start_node(node, prefix=redirecting("3<input 4>>result"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    (job.folder / "a").touch()
    job.start(*command, ranks=2, nodes=2, flags=flags, under=redirecting("3<input 4>>result"))
    assert job.wait_for_exit(job.launchers[-1]) == 0
    assert records_in(job, "result") == [100, 100, 101, 101]


@needs_images
@pytest.mark.parametrize("again", ["3<input 4<>result", "3<input 4>>result", "3<>input 4<result", ""])
def test_resumed_ranks_go_on_sharing_their_offsets(job, again):
    numbered_input(job)
    command = around_gate(COPY, COPY)
    options = {"ranks": 4, "nodes": 2, "flags": [*ON_DEMAND, "--checkpoint-dir", "saved"]}
    job.start(*command, **options, under=redirecting("3<input 4>result"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.start(*command, **options, under=redirecting(again)).launchers[-1]) == 0
    assert records_in(job, "result") == list(range(100, 108))


@needs_images
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("mode", ["rb", "r+b", "wb"])
def test_a_rollback_leaves_the_offset_of_a_file_that_only_the_caller_uses(job, mode, has_checkpoint):
    numbered_input(job)
    with open(job.folder / "input", mode, buffering=0) as file:
        job.start(STEPS, "@a", ranks=2, nodes=2, flags=ON_DEMAND, pass_fds=[file.fileno()])
        job.wait_for_output("^at a")
        assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
        file.write(b"100\n") if mode == "wb" else file.read(4)
        kill_rank(job, 0)
        pass_gate(job)
        assert file.tell() == 4


@needs_images
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("before", ["true", "true 3</dev/null; exec 5<&3"], ids=["untouched", "copied"])
def test_a_rollback_leaves_the_offset_of_a_locked_file_that_only_the_caller_uses(job, before, has_checkpoint):
    numbered_input(job)
    with open(job.folder / "input", "rb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        job.start(*around_gate(before, "true"), ranks=2, nodes=2, flags=ON_DEMAND, **as_descriptor_3(file))
        job.wait_for_output("^at a")
        assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
        for rank in range(2):
            file.read(4)
            kill_rank(job, rank)
        pass_gate(job)
        assert file.tell() == 8


USES = {"read": "os.read(fd, 4)", "readv": "os.readv(fd, [bytearray(4)])", "preadv2": "os.preadv(fd, [bytearray(4)], -1)",
        "seek": "os.lseek(fd, 4, os.SEEK_CUR)", "sendfile": "os.sendfile(os.pipe()[1], fd, None, 4)",
        "splice": "os.splice(fd, os.pipe()[1], 4)", "copy": "os.read(os.dup2(os.dup(fd), 40), 4)"}


@needs_images
@pytest.mark.parametrize("use", USES)
@pytest.mark.parametrize("container", [[], WITHOUT_KCMP], ids=["plain", "without-kcmp"])
def test_the_offset_of_a_locked_file_goes_back_however_the_job_has_moved_it(job, container, use):
    """In each of three attempts the job moves it once, through a copy that is older than the checkpoint."""
    numbered_input(job)
    (job.folder / "use.py").write_text(f"import os\nfd = 5\n{USES[use]}\n")
    wrapper = ["sh", "-c", 'exec 5<&3 3<&-; "$@"', "sh"]
    with open(job.folder / "input", "rb", buffering=0) as file:
        fcntl.flock(file, fcntl.LOCK_EX)
        job.start(*wrapper, STEPS, "@a", f"0:{sys.executable} use.py", "@b", flags=ON_DEMAND, **as_descriptor_3(file, container))
        job.wait_for_output("^at a")
        assert tocsin(job, "checkpoint").returncode == 0
        (job.folder / "a").touch()
        job.wait_for_output("^at b")
        kill_rank(job, 0)
        job.wait_for_output("^at b", count=2)
        (job.folder / "a").unlink()
        kill_rank(job, 0)
        await_restores(job, 2)
        assert file.tell() == 0
        (job.folder / "b").touch()
        pass_gate(job)
        assert file.tell() == 4


@needs_images
@pytest.mark.parametrize("has_checkpoint", [False, True])
@pytest.mark.parametrize("reading", ["read line <&3", "cat <&3 >/dev/null"])
def test_an_input_that_the_job_reads_and_rewinds_is_left_rewound(job, reading, has_checkpoint):
    numbered_input(job)
    rewind = f"{sys.executable} -c 'import os; os.lseek(0, 0, 0)' <&3"
    with open(job.folder / "input", "rb", buffering=0) as file:
        job.start(STEPS, "@a", f"0:{reading}", "@b", f"0:{rewind}", flags=ON_DEMAND, **as_descriptor_3(file))
        job.wait_for_output("^at a")
        assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
        (job.folder / "a").touch()
        job.wait_for_output("^at b")
        kill_rank(job, 0)
        (job.folder / "b").touch()
        assert job.wait() == 0 and file.tell() == 0


@needs_images
@pytest.mark.parametrize("is_locked", [False, True])
@pytest.mark.parametrize("before, expected", [("true", 0), ("read line <&3", 12)], ids=["unused", "used"])
def test_a_resume_moves_its_caller_only_in_a_file_that_the_job_has_used(job, new_job, before, expected, is_locked):
    """The first caller is at 8, and the later ones at 0. The second run only takes a checkpoint."""
    numbered_input(job)
    for run in range(3):
        each = in_folder_of(job, new_job())
        with open(job.folder / "input", "rb", buffering=0) as file:
            file.seek(8 if run == 0 else 0)
            if is_locked:
                fcntl.flock(file, fcntl.LOCK_EX)
            each.start(*around_gate(before, "true"), flags=[*ON_DEMAND, "--checkpoint-dir", "saved"], **as_descriptor_3(file))
            if run == 2:
                pass_gate(each)
                assert file.tell() == expected
            else:
                each.wait_for_output("^at a") if run == 0 else await_restores(each, 1)
                assert tocsin(each, "checkpoint", "--stop").returncode == 0 and each.wait() == 85


@needs_images
@pytest.mark.parametrize("again", ["4>>result", "4<>result"])
def test_a_resumed_job_writes_after_what_its_first_caller_had_written(job, again):
    command, flags = around_gate("true", "echo record >&4"), [*ON_DEMAND, "--checkpoint-dir", "saved"]
    job.start(*command, flags=flags, under=["sh", "-c", 'exec 4>result; echo heading >&4; exec "$@"', "sh"])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    (job.folder / "a").touch()
    assert job.wait_for_exit(job.start(*command, flags=flags, under=redirecting(again)).launchers[-1]) == 0
    assert (job.folder / "result").read_text() == "heading\nrecord\n"


@needs_images
def test_what_nodes_overwrite_at_one_offset_together_comes_back(job):
    """To save so much takes each tracer long enough for the others to read the same offset."""
    size = 4 << 20
    (job.folder / "data").write_bytes(b"x" * 4 * size)
    write = f"[ $TOCSIN_ATTEMPT != 0 ] || dd bs={size} count=1 status=none if=/dev/zero >&4"
    wait = "echo waiting; until [ -e go ]; do sleep 0.002; done"
    job.start(*around_gate(f"{wait}; {write}", "true"), ranks=4, nodes=4, flags=ON_DEMAND, under=redirecting("4<>data"))
    job.wait_for_output("^waiting", count=4)
    (job.folder / "go").touch()
    job.wait_for_output("^at a")
    kill_rank(job, 0)
    pass_gate(job)
    assert (job.folder / "data").read_bytes().count(b"x") == 4 * size


@needs_images
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_the_caller_goes_on_where_a_job_that_has_rolled_back_has_ended(job, has_checkpoint):
    numbered_input(job)
    caller = ["sh", "-c", f'exec 3<input 4>result; "$@" && {COPY}', "sh"]
    job.start(*around_gate(COPY, COPY), ranks=2, nodes=2, flags=ON_DEMAND, under=caller)
    job.wait_for_output("^at a")
    assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 0)
    kill_rank(job, 1)
    pass_gate(job)
    assert records_in(job, "result") == list(range(100, 105))


@needs_images
def test_nodes_that_write_at_one_offset_together_are_not_taken_for_somebody_else(job):
    """Each tracer reads the offset, and then all write. Each start is another try at that race."""
    job.start(*around_gate("echo one >&4", "true"), ranks=8, nodes=8, flags=ON_DEMAND, under=redirecting("4>result"))
    for rank in range(6):
        job.wait_for_output("^at a", count=rank + 1)
        kill_rank(job, rank)
    pass_gate(job)
    assert (job.folder / "result").read_text() == "one\n" * 8


@needs_images
@pytest.mark.parametrize("has_note", [False, True])
def test_a_line_that_the_caller_writes_among_those_of_several_nodes_is_not_undone(job, has_note):
    """After so many turns, a node no longer looks at who has changed the file before each write."""
    turns = [f"{turn % 2}:echo {turn} >&3" for turn in range(60)]
    with open(job.folder / "log", "wb", buffering=0) as log:
        job.start(STEPS, *turns, "@a", *turns[:2], "@b", ranks=2, nodes=2, flags=ON_DEMAND, **as_descriptor_3(log))
        job.wait_for_output("^at a")
        log.write(b"note\n" * has_note)
        (job.folder / "a").touch()
        job.wait_for_output("^at b")
        kill_rank(job, 1)
        (job.folder / "b").touch()
        if has_note:
            assert job.wait() != 0 and "somebody else" in job.stderr and "note" in (job.folder / "log").read_text()
        else:
            assert job.wait() == 0 and records_in(job, "log") == sorted([*range(60), 0, 1])


@needs_images
def test_a_lost_nodes_write_that_was_pushed_on_is_not_taken_for_somebody_elses(job):
    """Rank 1's write waits behind a long one, and lands while its tracer is stopped."""
    log = job.folder / "log"
    long_write = "dd bs=256M count=1 status=none if=/dev/zero >&3"
    short_write = "until [ $(stat -c %s log) -gt 99 ]; do sleep 0.002; done; echo $$ >writer; echo line >&3"
    first = f"if [ $TOCSIN_ATTEMPT != 0 ]; then true; elif [ $TOCSIN_RANK = 0 ]; then {long_write}; elif [ $TOCSIN_RANK = 1 ]; then {short_write}; fi"
    job.start(*around_gate(first, "true"), ranks=3, nodes=3, flags=[*ON_DEMAND, "--protect-ignore", "writer"], under=redirecting("3>log"))
    writer = job.wait_until(lambda: processes.text_of(job.folder / "writer").strip(), "rank 1 to write")
    job.wait_until(lambda: ") D " in processes.read(int(writer), "stat") or log.stat().st_size >= 256 << 20, "its write to wait")
    tracer = int(re.search(r"TracerPid:\s*(\d+)", processes.read(int(writer), "status"))[1])
    processes.strike(tracer, signal.SIGSTOP)
    job.wait_until(lambda: log.stat().st_size >= 256 << 20 and ") D " not in processes.read(int(writer), "stat"), "the writes to land")
    await_rollback(job, lambda: os.kill(tracer, signal.SIGKILL))
    pass_gate(job)
    assert log.stat().st_size == 0


@needs_images
@pytest.mark.parametrize("nodes", [1, 2])
def test_ranks_of_one_node_that_write_at_one_offset_together_are_not_taken_for_somebody_else(job, nodes):
    """Rank 0's writes are long, so that the others' begin in the midst of them."""
    writes = "dd bs=$((TOCSIN_RANK == 0 ? 1 << 20 : 16)) count=32 status=none if=/dev/zero >&3"
    wait = "echo waiting; until [ -e go ]; do sleep 0.002; done"
    job.start(*around_gate(f"{wait}; {writes}", "true"), ranks=4, nodes=nodes, flags=ON_DEMAND, under=redirecting("3>log"))
    job.wait_for_output("^waiting", count=4)
    (job.folder / "go").touch()
    for rank in range(3):
        job.wait_for_output("^at a", count=rank + 1)
        kill_rank(job, rank)
    pass_gate(job)
    assert (job.folder / "log").stat().st_size == 32 * ((1 << 20) + 3 * 16)


@needs_images
def test_a_record_that_nodes_rewrite_in_turn_does_not_vouch_for_somebody_elses_line(job):
    rewrite = """perl -e 'sysseek STDOUT, 0, 0; syswrite STDOUT, "step\\n"' >&3"""
    turns = [f"{turn % 2}:{rewrite}" for turn in range(60)]
    job.start(STEPS, *turns, "@a", *turns[:2], "@b", ranks=2, nodes=2, flags=ON_DEMAND, under=redirecting("3>status"))
    job.wait_for_output("^at a")
    with open(job.folder / "status", "a") as status:
        status.write("note\n")
    (job.folder / "a").touch()
    job.wait_for_output("^at b")
    kill_rank(job, 1)
    (job.folder / "b").touch()
    assert job.wait() != 0 and "somebody else" in job.stderr and (job.folder / "status").read_text() == "step\nnote\n"


@needs_images
@pytest.mark.parametrize("has_checkpoint", [False, True])
def test_what_a_lost_attempt_had_read_ahead_is_not_lost_to_the_caller(job, has_checkpoint):
    """As stdio does, the wrapper reads a block, and gives the rest back as it ends."""
    numbered_input(job)
    give_back = f"{sys.executable} -c 'import os; os.lseek(3, 4, 0)'"
    caller = ["sh", "-c", f'exec 3<input 4>result; "$@" && {COPY}', "sh"]
    job.start(*around_gate("cat <&3 >/dev/null", give_back), flags=ON_DEMAND, under=caller)
    job.wait_for_output("^at a")
    assert not has_checkpoint or tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 0)
    pass_gate(job)
    assert records_in(job, "result") == [101]


@needs_images
def test_ranks_that_have_opened_an_inherited_file_again_keep_their_own_offsets(job):
    numbered_input(job)
    job.start(*around_gate(f"exec 3</dev/fd/3; {COPY}", COPY), ranks=2, flags=ON_DEMAND, under=redirecting("3<input 4>result"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 0)
    pass_gate(job)
    assert records_in(job, "result") == [100, 100, 101, 101]


@needs_images
@pytest.mark.parametrize("rollbacks", [1, 2])
def test_ranks_that_have_moved_share_their_offsets_and_no_others(job, rollbacks):
    """Each host has a result of its own, and an offset of its own in one input."""
    (job.folder / "input").write_text("".join(f"{number}\n" for number in range(100, 200)))
    copy = "dd bs=4 count=1 status=none <&3 >&4"
    job.plan(*around_gate(copy, copy), ranks=6, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=redirecting(f"3<input 4>result.{node}"))
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_nodes(job, 2)
    if rollbacks == 2:
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 5)
    pass_gate(job)
    for node in range(3):
        assert sorted((job.folder / f"result.{node}").read_text().split()) == ["100", "101", "102", "103"]


@needs_images
@pytest.mark.parametrize("locking", ["exec 9>lock.$0; flock 9", "exec 9>>lock.$0; flock 9", "exec 9<lock; flock --shared 9",
                                     "mount -t tmpfs disk own; exec 9>own/lock; flock 9"],
                         ids=["own name", "appending", "shared", "own disk"])
def test_ranks_that_have_moved_do_not_wait_for_a_lock_that_they_have_inherited(job, locking):
    if "mount" in locking and not HAS_ROOT:
        pytest.skip("mounting needs root")
    (job.folder / "lock").touch()
    (job.folder / "own").mkdir()
    job.plan(STEPS, "@a", ranks=6, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=[*["unshare", "--mount"] * ("mount" in locking), "sh", "-ec", f'{locking}; exec "$@"', str(node)])
    job.wait_for_output("^at a")
    assert tocsin(job, "checkpoint").returncode == 0
    kill_nodes(job, 2)
    assert tocsin(job, "checkpoint").returncode == 0
    kill_rank(job, 5)
    pass_gate(job)


@needs_images
@pytest.mark.parametrize("container", [[], WITHOUT_KCMP], ids=["plain", "without-kcmp"])
def test_wrappers_that_are_saved_at_once_go_on_sharing_an_offset(job, container):
    job.start(*around_gate("true", "echo line >&3"), ranks=8, flags=ON_DEMAND, under=[*container, *redirecting("3>result")])
    job.wait_for_output("^at a")
    for _ in range(3):
        assert tocsin(job, "checkpoint").returncode == 0
        kill_rank(job, 0)
    pass_gate(job)
    assert (job.folder / "result").read_text() == "line\n" * 8
