"""A resume compares every byte of an output, and a checkpoint reads only what has changed."""

import pytest
from harness import processes
from harness.shared_folder import Mount
from protecting import needs_images
from test_protect_lost_runs import shell
from test_protect_resuming import ON_DISK, STEPS, go_on, kill_all, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images


def overwrite(path, offset, size=1):
    return f"head -c {size} /dev/urandom | dd of={path} bs=64K seek={offset} oflag=seek_bytes conv=notrunc status=none"


def edit_unseen(path, offset):
    return f"touch -r {path} time; {overwrite(path, offset, 16)}; touch -r time {path}"


@pytest.mark.parametrize("offset", [20_000, 1_100_000, 3_000_100], ids=["from before the job", "overwritten", "appended"])
def test_an_edit_that_keeps_the_size_and_the_time_refuses_the_resume(next_run, offset):
    def start():
        return next_run().start(STEPS, "0+history", "0=one", "@a", f"0:{overwrite('history', 1_100_000)}; seq 99999 >> history", "@b",
                                "0=two", "@c", flags=ON_DISK)

    shell(next_run(), overwrite("history", 0, 3_000_000))
    job = start()
    save_at(job, "a")
    go_on(job, "a", to="b")
    save_at(job, "b")
    go_on(job, "b", to="c")
    kill_all(job)
    shell(job, f"cp -p history whole; {edit_unseen('history', offset)}; touch c")
    refused = start()
    assert refused.wait() == 1 and f"{job.folder}/history has been changed" in refused.stderr
    shell(job, "cp -p whole history")
    assert start().wait() == 0 and (job.folder / "history").read_bytes() == (job.folder / "whole").read_bytes()


def test_a_copy_with_a_new_time_will_do_and_holes_are_not_read(next_run):
    def start():
        return next_run().start(STEPS, f"0:{overwrite('history', '90G', 100_000)}; truncate -s 200G history", "0+history", "@a", flags=ON_DISK)

    job = start()
    stop_at(job, "a")
    shell(job, "cp history copy; mv copy history")
    assert start().wait() == 0


def test_a_checkpoint_reads_only_the_blocks_that_have_changed(job):
    def bytes_read():
        (tracer,) = [pid for pid in job.pids() if processes.text_of(f"/proc/{pid}/comm") == "tocsin-tracer\n"]
        return int(processes.text_of(f"/proc/{tracer}/io").split()[1])

    job.start(STEPS, f"0:{overwrite('history', 0, '40M')}", "@a", f"0:{overwrite('history', 5)}; echo >> history", "@b", flags=ON_DISK)
    save_at(job, "a")
    go_on(job, "a", to="b")
    before = bytes_read()
    save_at(job, "b")
    assert bytes_read() - before < 4 << 20


@needs_root
@pytest.mark.parametrize("then", ["true", "mv table draft; mv draft table"], ids=["in place", "renamed"])
def test_hosts_that_share_an_output_each_vouch_for_their_part(next_run, tmp_path, then):
    def start():
        steps = [f"0:{overwrite('table', 0, 19_000_000)}", f"1:{overwrite('table', 19_000_000, 19_000_000)}", f"@{top}/a",
                 f"0:{overwrite('table', 30_000_000)}; {then}", "0+table", f"@{top}/b", f"@{top}/c"]
        job = next_run().plan(STEPS, *steps, ranks=2, nodes=2, flags=[*ON_DISK, "--wdir", "served"])
        for node, mount in enumerate(mounts):
            job.start_node(node, prefix=mount.enter(top))
        return job

    top, server = next_run().folder, tmp_path / "server"
    server.mkdir()
    (top / "served").mkdir()
    with Mount(server, top / "served") as first, Mount(server, top / "served") as second:
        mounts = first, second
        for gate in "b", "c":
            job = start()
            if gate == "b":
                save_at(job, top / "a")
                (top / "a").touch()
            stop_at(job, top / gate)
            shell(job, f"touch {server}/table")
        shell(job, edit_unseen(server / "table", 25_000_000))
        refused = start()
        assert refused.wait() == 1 and "served/table has been changed" in refused.stderr


def test_an_output_that_another_host_has_replaced_and_removed_is_not_missed(next_run):
    def start():
        return next_run().start(STEPS, "1:echo 1 >> out", "@a", "0:echo 2 > new; mv new out; rm out", "@b", "0:echo 3 >> out",
                                ranks=2, nodes=2, flags=ON_DISK)

    job = start()
    save_at(job, "a")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    assert start().wait() == 0 and (job.folder / "out").read_text() == "3\n"
