"""Closed outputs cost a checkpoint nothing, and at a resume each is checked by one host, which shares only its doubts."""

import os
import random
import re
import shutil
import signal
import subprocess
from collections import Counter
from pathlib import Path

import pytest
from harness import HAS_ROOT
from protecting import kill_nodes, kill_rank, needs_images, pid_of
from test_protect_resuming import ON_DISK, STEPS, go_on, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images


def field_of(pid, file, name):
    return int(re.search(rf"^{name}:\s+(\d+)", Path(f"/proc/{pid}/{file}").read_text(), re.MULTILINE)[1])


def tracer_of(job, rank):
    return field_of(pid_of(job, rank), "status", "TracerPid")


def make_files(rank, count, stem=None):
    return f"{rank}:seq {count} | split -a 5 -l 1 - {stem or f'of{rank}'}."


def count_calls_on_outputs(job, action):
    log = job.folder / "calls"
    command = ["strace", "-f", "-s", "4096", "-o", log, "-e", "trace=%file", "-p", str(tracer_of(job, 0))]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as tracer:
        assert "attached" in tracer.stderr.readline()
        action()
        tracer.send_signal(signal.SIGINT)
    return log.read_text().count("/of0.")


@pytest.mark.skipif(not HAS_ROOT or not shutil.which("strace"), reason="attaching needs strace, and root")
def test_checkpoints_and_rollbacks_do_not_look_at_old_outputs(new_job):
    def count(files):
        job = new_job().start(STEPS, make_files(0, files), "@a", "0:echo new > new", "@b", flags=ON_DISK)
        save_at(job, "a")
        go_on(job, "a", to="b")
        counts = [count_calls_on_outputs(job, action) for action in (lambda: save_at(job, "b"), lambda: kill_rank(job, 0))]
        (job.folder / "b").touch()
        assert job.wait() == 0
        return counts

    few, many = count(100), count(1500)
    assert 0 < max(few + many) < 20


def test_a_host_spends_nothing_on_other_hosts_outputs_at_a_resume(new_job):
    def peak_kib(nodes):
        first, second = new_job(), new_job()
        second.folder = first.folder
        steps = *(make_files(rank, 3000 if rank else 1) for rank in range(nodes)), "@a", "@b"
        stop_at(first.start(STEPS, *steps, ranks=nodes, nodes=nodes, flags=ON_DISK), "a")
        (first.folder / "events.jsonl").unlink()
        second.start(STEPS, *steps, ranks=nodes, nodes=nodes, flags=ON_DISK).wait_for_output("^at b")
        return field_of(tracer_of(second, 0), "status", "VmHWM")

    assert peak_kib(5) < peak_kib(2) + 3000  # That is a third of a KiB for each further output.


def test_an_output_with_a_new_ctime_is_read_by_one_host_at_one_resume(next_run):
    size = 8 << 20

    def resume(gate):
        job = next_run().start(STEPS, f"1:head -c {size} /dev/urandom > large", "@a", "@b", "@c", ranks=3, nodes=3, flags=ON_DISK)
        job.wait_for_output(f"^at {gate}")
        read = [field_of(tracer_of(job, rank), "io", "rchar") // size for rank in range(3)]
        stop_at(job, gate)
        return job, read

    job, _ = resume("a")
    (job.folder / "large").chmod(0o600)
    assert [resume(gate)[1] for gate in "bc"] == [[0, 1, 0], [0, 0, 0]]


def test_more_doubts_than_one_round_holds_reach_every_host(next_run):
    deep = "/".join(["d" * 250] * 12)
    steps = f"1:mkdir -p {deep}", make_files(1, 600, f"{deep}/x"), "@a", "@b", f"2:echo more >> {deep}/x.aaaaa"

    def start():
        return next_run().start(STEPS, *steps, ranks=3, nodes=3, flags=ON_DISK)

    stop_at(job := start(), "a")
    for output in (job.folder / deep).iterdir():
        output.unlink()
    save_at(job := start(), "b")
    assert "outputs of this run that have gone (600)" in job.stderr
    kill_rank(job, 0)
    (job.folder / "b").touch()
    assert job.wait() == 1 and "x.aaaaa has gone" in job.stderr


@needs_root
def test_a_run_that_has_been_copied_to_another_disk_still_sees_its_closed_outputs(next_run):
    steps = make_files(0, 5), make_files(1, 5), "@a", *(f"{rank}:ls of{rank}.* | wc -l" for rank in (0, 1))
    stop_at(next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DISK), "a")
    copying = 'mount -t tmpfs -o mode=755 disk "$PWD" && cp -a . "$PWD" && cd "$PWD" && exec "$@"'
    job = next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DISK, under=["unshare", "--mount", "sh", "-c", copying, "host"])
    assert job.wait() == 0 and job.stdout.split().count("5") == 2


def count_hidden_files(next_run, resumes):
    """Returns by how many the entries of each kind grow with a resume of three nodes."""
    counts = []
    for gate in "abcd"[:resumes + 1]:
        stop_at(job := next_run().start(STEPS, *(f"@{each}" for each in "abcd"), ranks=3, nodes=3, flags=ON_DISK), gate)
        counts.append(Counter(entry.name.split(".")[0] for entry in job.folder.glob(".tocsin-undo-*/*")))
    return counts[-1] - counts[-2]


def test_a_resume_removes_the_lists_of_earlier_jobs(next_run):
    added = count_hidden_files(next_run, resumes=3)
    assert [added[kind] for kind in ("staged", "parted", "place", "home", "disks")] == [0, 0, 0, 1, 1]


# Known issue (other): Each resume leaves about five more hidden files for each node, and so makes later resumes a little slower.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="signatures and the marks that tell a backup stay")
def test_a_resume_leaves_no_file_for_each_node(next_run):
    assert max(count_hidden_files(next_run, resumes=2).values()) < 3


def draw_steps(dice, folders, unnoted, count):
    """Any rank does anything to any output. Keeps up to date the names in each of `folders`, and those whose folder has been renamed."""
    for _ in range(count):
        folder, other = dice.choice(sorted(folders)), dice.choice(sorted(folders))
        new = f"n{dice.getrandbits(32):x}"
        name = dice.choice(sorted(folders[folder]) or [None])
        kind = dice.choice(["make", "append", "rewrite", "overwrite", "remove", "rename", "link", "move folder"]) if name else "make"
        path = f"{folder}/{name}"
        command = {"make": f"echo {new} > {folder}/{new}",
                   "append": f"echo {new} >> {path}",
                   "rewrite": f"echo {new} > {path}",
                   "overwrite": f"echo {new} | dd of={path} bs=1M seek={dice.randrange(3)} conv=notrunc status=none",
                   "remove": f"rm {path}",
                   "rename": f"mv {path} {other}/{new}",
                   "link": f"ln {path} {other}/{new}",
                   "move folder": f"mv {folder} {new}"}[kind]
        if kind in ("remove", "rename"):
            folders[folder].remove(name)
        if kind in ("make", "rename", "link"):
            folders[folder if kind == "make" else other].add(new)
        if kind == "move folder":
            folders[new] = folders.pop(folder)
            unnoted.update(f"{new}/{each}" for each in folders[new])
        yield f"{dice.randrange(4)}:{command}"


def count_named(job, fate):
    return sum(map(int, re.findall(rf"outputs of this run that have {fate} \((\d+)\)", job.stderr)))


@pytest.mark.parametrize("seed", [*range(10, 18), *(pytest.param(seed, marks=pytest.mark.search) for seed in (*range(10), *range(18, 48)))])
def test_a_resume_doubts_exactly_the_outputs_that_somebody_else_has_changed(next_run, seed):
    dice = random.Random(seed)
    folders = {f"d{rank}": {f"x.aaaa{letter}" for letter in "abc"} for rank in range(4)}
    steps = [step for rank in range(4) for step in (f"{rank}:mkdir d{rank}", make_files(rank, 3, f"d{rank}/x"), make_files(rank, 70))]
    unnoted = set()
    for gate in "abcd":
        steps += [*draw_steps(dice, folders, unnoted, 12), f"@{gate}"]
    outputs = {f"{folder}/{name}" for folder, names in folders.items() for name in names} - unnoted
    gone, edited = dice.sample([*sorted(outputs), "of1.aaaaa", "of2.aaaaa"], 2)
    steps += ["@e", f"{dice.randrange(4)}:echo more >> {edited}"]

    def start(nodes):
        return next_run().start(STEPS, *steps, ranks=4, nodes=nodes, flags=ON_DISK)

    save_at(job := start(4), "a")
    go_on(job, "a", to="b")
    save_at(job, "b")
    go_on(job, "b", to="c")
    kill_nodes(job, dice.randrange(1, 4)) if seed % 2 else kill_rank(job, dice.randrange(4))
    job.wait_for_output("^at c", count=2)
    stop_at(job, "c")
    stop_at(job := start(dice.choice([2, 4])), "d")
    assert "outputs of this run" not in job.stderr

    (job.folder / gone).unlink()
    before = (job.folder / edited).stat()
    with open(job.folder / edited, "r+") as file:
        file.write("?")
    os.utime(job.folder / edited, ns=(before.st_atime_ns, before.st_mtime_ns))
    save_at(job := start(dice.choice([2, 4])), "e")
    assert count_named(job, "gone") == 1 <= count_named(job, "been changed") <= before.st_nlink
    kill_rank(job, 0)
    (job.folder / "e").touch()
    assert job.wait() == 1 and f"{edited} has been changed" in job.stderr


# Known issue (wrong): If one node renames a folder that holds another node's closed outputs, a resume does not notice a change to them.
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the states are kept under the old name")
def test_an_output_is_still_compared_after_another_node_has_renamed_its_folder(next_run):
    def start():
        return next_run().start(STEPS, "0:mkdir out; echo one > out/log", "@a", "1:mv out kept", "@b", "0:echo two >> kept/log",
                                ranks=2, nodes=2, flags=ON_DISK)

    save_at(job := start(), "a")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    (job.folder / "kept/log").write_text("eno\n")
    assert (refused := start()).wait() == 1 and "kept/log has been changed" in refused.stderr


@pytest.mark.parametrize("first, second, third, expected", [
    ("mkdir out; echo one > out/log", "mv out kept", "mkdir out; cat kept/log > out/log; echo two >> out/log", "out/log"),
    ("echo one > log", "ln log link; echo two >> link", "true", "log")], ids=["renamed folder", "hard link"])
def test_a_host_that_resumes_two_nodes_knows_what_each_did_to_the_others_outputs(next_run, first, second, third, expected):
    def start(nodes):
        return next_run().start(STEPS, f"0:{first}", "@a", f"1:{second}", "@b", f"0:{third}", ranks=2, nodes=nodes, flags=ON_DISK)

    save_at(job := start(2), "a")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    assert (resumed := start(1)).wait() == 0 and not re.search("outputs of this run|somebody else", resumed.stderr)
    assert (job.folder / expected).read_text() == "one\ntwo\n"
