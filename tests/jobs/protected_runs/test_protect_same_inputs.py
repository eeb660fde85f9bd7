"""A job goes on only with inputs that are proved to be the ones that it has read, and an ordinary job never notices."""

import os
import signal

import pytest
from harness.shared_folder import Mount
from protecting import await_rollback, kill_rank, needs_images, pid_of, tocsin
from test_protect_refusals import shell
from test_protect_resuming import MAPS_IT, ON_DEMAND, ON_DISK, READS_ON, STEPS, go_on, kill_all, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images

KEEPING_ITS_TIME = "touch -r {0} time; {1}; touch -r time {0}"


def fail_rank(job, *gates):
    """Waits for the rollback or the job's end, and then lets it pass the gates."""
    os.kill(pid_of(job, 0), signal.SIGKILL)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    for gate in gates:
        (job.folder / gate).touch()
    return job.wait()


@pytest.mark.parametrize("change", ["chmod 600 forcing", "ln forcing twin"])
def test_a_change_of_the_jobs_does_not_hide_that_an_input_was_overwritten(next_run, change):
    job, command = next_run(), [*READS_ON, f"0:{change}", "@b"]
    (job.folder / "forcing").write_text("10\n11\n")
    save_at(job.start(*command, flags=ON_DISK), "a")
    go_on(job, "a", "b")
    kill_all(job)
    shell(job, KEEPING_ITS_TIME.format("forcing", "printf '20\\n21\\n' >forcing") + "; touch b")
    refused = next_run().start(*command, flags=ON_DISK)
    assert refused.wait() != 0 and f"{job.folder}/forcing" in refused.stderr


@pytest.mark.parametrize("holding", ["exec 7<own/part", MAPS_IT], ids=["open", "mapped"])
@pytest.mark.parametrize("byte", ["a", "b"], ids=["copy", "edition"])
def test_a_resume_compares_all_of_a_huge_input_that_has_the_old_time(next_run, holding, byte):
    job, command = next_run(), ["sh", "-c", f'{holding}; exec "$@"', "sh", STEPS, "@a"]
    make = "printf {0} | dd of={1} bs=1 seek=190G status=none; truncate -s 200G {1}; touch -d 2020-01-01 {1}"
    try:
        shell(job, "mkdir own; " + make.format("a", "own/part"))
        stop_at(job.start(*command, flags=ON_DISK), "a")
        shell(job, make.format(byte, "new") + "; mv new own/part")
        resumed = next_run().start(*command, flags=ON_DISK)
        assert (resumed.wait() == 0) == (byte == "a") == (f"has replaced {job.folder}/own/part" not in resumed.stderr)
    finally:
        shell(job, "rm -f new own/part")


@pytest.mark.parametrize("change, is_same", [("touch own/part", True), ("printf b | dd of=own/part bs=1 seek=2000000 conv=notrunc", False)],
                         ids=["touched", "changed"])
def test_a_rollback_compares_mapped_data(job, change, is_same):
    shell(job, "mkdir own; yes | head -c 3M >own/part")
    save_at(job.start("sh", "-c", MAPS_IT, "sh", STEPS, "@a", flags=ON_DEMAND), "a")
    shell(job, change)
    assert (fail_rank(job, "a") == 0) == is_same == (f"{job.folder}/own/part" not in job.stderr)


def test_a_large_input_on_a_file_server_is_known_only_by_its_handle_and_ctime(next_run, tmp_path):
    def start(*flags):
        return next_run().start("sh", "-c", 'exec "$@" 5<served/forcing', "sh", STEPS, "@a", "@b", flags=[*ON_DISK, *flags],
                                under=mount.enter(job.folder))

    job, server = next_run(), tmp_path / "server"
    shell(job, f"mkdir served {server}; truncate -s 65M {server}/forcing")
    with Mount(server, job.folder / "served", by_paths=True) as mount:
        stop_at(start(), "a")
        stop_at(start(), "b")
        shell(job, KEEPING_ITS_TIME.format(server / "forcing", f"echo x | dd of={server}/forcing bs=1 seek=5000000 conv=notrunc status=none"))
        refused = start()
        assert refused.wait() != 0 and "served/forcing, which the job was reading, may have changed" in refused.stderr
        assert start("--same-files", "served").wait() == 0


@pytest.mark.parametrize("flags, result", [([], None), (["--same-files", "forcing"], "10 21\n")], ids=["refused", "vouched for"])
def test_a_rollback_does_not_read_on_in_an_input_that_was_changed_in_place(job, flags, result):
    (job.folder / "forcing").write_text("10\n11\n")
    save_at(job.start(*READS_ON, flags=[*ON_DEMAND, *flags]), "a")
    shell(job, KEEPING_ITS_TIME.format("forcing", "printf '20\\n21\\n' >forcing"))
    status = fail_rank(job, "a")
    if result is None:
        assert status != 0 and f"has overwritten {job.folder}/forcing" in job.stderr
    else:
        assert status == 0 and (job.folder / "result").read_text() == result


@pytest.mark.parametrize("is_saved", [False, True], ids=["to the start", "to a checkpoint"])
def test_a_rollback_does_not_read_an_edited_input_again(job, is_saved):
    (job.folder / "namelist").write_text("year=1\n")
    job.start(STEPS, "@a", "0:cat namelist >result", "@b", flags=ON_DEMAND)
    if is_saved:
        save_at(job, "a")
    go_on(job, "a", "b")
    (job.folder / "namelist").write_text("year=2\n")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    assert job.wait() == 1 and f"has changed {job.folder}/namelist since the job read it" in job.stderr


@pytest.mark.parametrize("when", ["between the runs", "before the checkpoint"])
@pytest.mark.parametrize("edit", ["echo year=2 >case/0", "echo year=2 >>case/0", "sed -i '$adt=2' case/0"],
                         ids=["in place", "a line added", "by an editor"])
def test_a_resume_is_refused_for_a_closed_input_that_holds_other_bytes(next_run, when, edit):
    """It is the first of many that the run has read."""
    def start():
        return next_run().start(STEPS, "0:cat case/0 case/[1-9]* >/dev/null", "@a", flags=ON_DISK)

    job = next_run()
    shell(job, "mkdir case; echo year=1 >case/0; cd case; touch $(seq 300)")
    job = start()
    job.wait_for_output("^at a")
    shell(job, edit if "before" in when else "true")
    stop_at(job, "a")
    shell(job, "true" if "before" in when else edit)
    refused = start()
    assert refused.wait() != 0 and f"{job.folder}/case/0, which the run has read" in refused.stderr
    shell(job, "echo year=1 >case/0")
    assert start().wait() == 0


@pytest.mark.parametrize("reading", ["cat now/forcing", "exec 5<now/forcing"], ids=["closed", "open"])
@pytest.mark.parametrize("relinking", ["ln -sfn 2001 now", "ln -sfn ../2001/data 1901/forcing"], ids=["folder", "file"])
def test_a_resume_is_refused_if_a_link_now_leads_to_another_input(next_run, reading, relinking):
    def start(*flags):
        return next_run().start("sh", "-c", f'{reading}; exec "$@"', "sh", STEPS, "@a", flags=[*ON_DISK, *flags])

    job = next_run()
    shell(job, "for year in 1901 2001; do mkdir $year; echo $year >$year/data; ln -s data $year/forcing; done; ln -s 1901 now")
    stop_at(start(), "a")
    shell(job, relinking)
    refused = start()
    assert refused.wait() != 0 and f"now leads to {job.folder}/2001/data" in refused.stderr
    assert start("--same-files", "now/forcing").wait() == 0


def test_a_rollback_does_not_follow_a_link_that_somebody_has_changed(job):
    shell(job, "echo 1901 >1901; echo 2001 >2001; ln -s 1901 forcing")
    job.start(STEPS, "0:cat forcing >result", "@a", flags=ON_DEMAND).wait_for_output("^at a")
    shell(job, "ln -sfn 2001 forcing")
    os.kill(pid_of(job, 0), signal.SIGKILL)
    assert job.wait() == 1 and f"has changed {job.folder}/forcing since the job read it" in job.stderr


@pytest.mark.parametrize("resumes", [False, True], ids=["rollback", "resume"])
def test_the_job_may_itself_change_the_links_that_it_reads_by(next_run, resumes):
    def start():
        return next_run().start(STEPS, "0:cat before after", "1:ln -sfn 2001 before", "@a", "0:cat after", "1:rm after; ln -s 2001 after",
                                "@b", ranks=2, nodes=2, flags=ON_DISK)

    shell(next_run(), "echo 1901 >1901; echo 2001 >2001; ln -s 1901 before; ln -s 1901 after")
    save_at(job := start(), "a")
    go_on(job, "a", "b")
    if resumes:
        kill_all(job)
        job = start()
    else:
        await_rollback(job, lambda: kill_rank(job, 0))
    (job.folder / "b").touch()
    assert job.wait() == 0


@pytest.mark.parametrize("nodes", [1, 2])
def test_what_each_submission_renews_is_no_input(next_run, nodes):
    def start(name):
        renewing = f'mkdir -p .git; echo localhost slots={name} | tee hosts >.git/HEAD; export PBS_NODEFILE=hosts; exec >log; echo {name}; exec "$@"'
        return next_run().start(STEPS, "0:cat hosts log .git/HEAD >/dev/null; touch read", "@a", flags=[*ON_DISK],
                                ranks=nodes, nodes=nodes, under=["sh", "-c", renewing, "sh"])

    job = start(2)
    job.wait_until((job.folder / "read").exists, "the reads")
    assert tocsin(job, "checkpoint", "--stop").returncode == 0 and job.wait() == 85
    (job.folder / "a").touch()
    assert start(3).wait() == 0


def test_a_resume_is_refused_for_a_module_that_python_took_from_its_bytecode(next_run):
    def start():
        return next_run().start(STEPS, "0:/usr/bin/python3 -c 'import physics'", "@a", flags=ON_DISK)

    job = next_run()
    shell(job, "echo g=1 >physics.py; /usr/bin/python3 -m compileall -q physics.py")
    stop_at(start(), "a")
    shell(job, "echo g=2 >physics.py")
    refused = start()
    assert refused.wait() != 0 and f"{job.folder}/physics.py" in refused.stderr


READS_ALL = "cat steering log staged gone turns case/mesh /proc/uptime /etc/passwd >/dev/null; /usr/bin/python3 -c 'import physics'"


@pytest.mark.parametrize("resumes", [False, True], ids=["rollback", "resume"])
def test_an_ordinary_job_meets_no_refusal(next_run, resumes):
    """Rank 1 changes what rank 0 has read, both before the checkpoint and after it."""
    def start():
        return next_run().start(
            "sh", "-c", 'exec "$@" 5<log', "sh", STEPS, f"0:{READS_ALL}", "@a", "0:cat steering", "1:echo 2 >turns; mv case old; mv next case",
            "@b", "0:cat steering log staged turns", "1:echo 3 >turns; chmod 600 staged", "@c", ranks=2, nodes=2, flags=ON_DISK)

    shell(next_run(), "mkdir case next; for name in steering log staged gone turns case/mesh physics.py; do echo 1 >$name; done; "
                      "echo 2 >next/mesh; /usr/bin/python3 -m compileall -q physics.py")
    job = start()
    job.wait_for_output("^at a")
    shell(job, "echo 2 >steering; echo 2 >>log")
    go_on(job, "a", "b")
    save_at(job, "b")
    go_on(job, "b", "c")
    shell(job, "echo 3 >steering; echo 3 >>log; rm gone; touch physics.py; /usr/bin/python3 -m compileall -qf physics.py")
    if resumes:
        kill_all(job)
        job = start()
    else:
        await_rollback(job, lambda: kill_rank(job, 0))
    (job.folder / "c").touch()
    assert job.wait() == 0 and "--same-files" not in job.stderr


class StopForgotten(Exception):
    pass


# Known issue (stalls): A resume that is refused makes the clean stop before it count as a crash, so `--checkpoint-every auto` then
# takes checkpoints too often for a while.
@pytest.mark.xfail(raises=StopForgotten, strict=True, reason="a known issue")
def test_a_refused_resume_leaves_the_run_stopped(next_run):
    def start():
        return next_run().start(STEPS, "0:cat settings", "@a", flags=ON_DISK)

    settings = next_run().folder / "settings"
    settings.write_text("dt=10\n")
    job = start()
    stop_at(job, "a")
    assert (job.folder / "saved/.tocsin-stopped").exists()
    settings.write_text("dt=20\n")
    assert start().wait() == 1
    if not (job.folder / "saved/.tocsin-stopped").exists():
        raise StopForgotten()
