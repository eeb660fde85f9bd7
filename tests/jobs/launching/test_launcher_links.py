"""No one connection of the launcher's takes the job or its output along, and our batch script is safe to copy."""

import contextlib
import re
import shutil
import signal
import subprocess
import time

import pytest
from harness import processes, program, tool
from harness.job import ROOT
from harness.power import PoweredDisk
from protecting import ORDINARY, needs_images
from protected_runs.test_protect_slurm import await_steps, check_one_unbroken_run

SCRIPT = ROOT / "examples/protect.sbatch"


def pids_of(site, node, name):
    return [pid for pid in site.pids(node) if processes.read(pid, "comm").strip() == name]


def start_load(site, job, **options):
    launcher = site.launch(job, "salloc", "-Q", "--no-kill", "-N4", "mpiexec", program("load"), **options)
    job.wait_for_output("^running", count=4)
    return launcher


def test_a_reset_of_sruns_connection_costs_only_that_node(new_site, job):
    site = new_site(4).start_slurm()
    launcher = start_load(site, job)
    site.network.reset_connections([site.login], [2], None)
    job.wait_for_output("io error with slurmstepd")
    site.kill(2)  # Slurm would do so, if it could reach that node.
    job.wait_for_output("^running.* size=3", count=3)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == 0 and len(job.records("done")) == 3


@pytest.mark.parametrize("status", [0, pytest.param(85, marks=needs_images)])
def test_a_job_with_an_output_folder_outlives_a_reset_of_every_connection(new_site, job, status):
    site = new_site(3).start_slurm()
    flags = ["--protect", "--checkpoint-dir", "saved"] if status else []
    launcher = site.launch(job, "salloc", "-Q", "--no-kill", "-N3", "mpiexec", "--output-dir", "logs", *flags, ORDINARY, "files")
    job.wait_for_output("^running", count=3)
    site.network.reset_connections([site.login], site.hosts, None)
    site.wait_until(lambda: not any(f"{address}:" in site.on_login("ss", "-Htn", "state", "established")
                                    for address in site.network.addresses[:3]), "the resets")
    site.network.heal()
    if status:
        site.on_login("scancel", "--signal=TERM", "1")
    else:
        (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == status and "All of it is in the --output-dir" in job.stderr


def test_a_login_outlasts_a_cut_that_the_job_does(new_site, job):
    """The shorter interval makes seconds of what would take minutes."""
    site = new_site(2).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "--ssh", "ssh -oServerAliveInterval=1", "--outage-timeout", "1h",
                           "sh", "-c", "echo waiting; until [ -e go ]; do sleep 0.05; done; echo result")
    job.wait_for_output("^waiting", count=2)
    servers = pids_of(site, 0, "sshd") + pids_of(site, 0, "sshd-session")
    processes.send(servers, signal.SIGSTOP)
    time.sleep(12)
    processes.send(servers, signal.SIGCONT)
    (job.folder / "go").touch()
    assert job.wait_for_exit(launcher) == 0 and job.stdout.count("result") == 2


@pytest.mark.parametrize("way", ["ssh", "stalled ssh", "slurm"])
def test_a_spare_makes_up_for_a_host_that_is_dead_at_the_start(new_site, job, way):
    site = new_site(3).start_slurm() if way == "slurm" else new_site(3).start_sshd()
    if way == "stalled ssh":
        (site.home / ".bashrc").write_text('[ "$(hostname)" != h1 ] || sleep 1000\n')
    else:
        site.power_off(1)
    start = ["salloc", "-Q", "--no-kill", "-N3", "mpiexec"] if way == "slurm" else ["mpiexec", "--hosts", "h0,h1,h2"]
    launcher = site.launch(job, *start, "--spare-nodes", 1, "--stall-timeout", "15s", "hostname")
    assert job.wait_for_exit(launcher, limit=120) == 0 and sorted(job.stdout.split()) == ["h0", "h2"]
    assert "the job starts without h1" in job.stderr


@needs_images
@pytest.mark.parametrize("dead", [0, 2], ids=["a host of the run", "an extra one"])
def test_so_does_an_extra_host_of_a_resume(new_site, job, dead):
    site = new_site(3).start_sshd()

    def start(hosts):
        return site.launch(job, "mpiexec", "--hosts", hosts, "-n", 4, "--protect", "--checkpoint-dir", "saved",
                           program("file_steps"), "0:echo one >> log", "@a", "3:echo two >> log")

    launcher = start("h0,h1")
    job.wait_for_output("^at a")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == 85
    (job.folder / "a").touch()
    site.kill(dead)
    assert job.wait_for_exit(start("h0,h1,h2")) == 0 and f"the job starts without h{dead}" in job.stderr
    assert (job.folder / "log").read_text() == "one\ntwo\n"


def test_a_silent_node_holds_up_no_other_nodes_input(new_site, job):
    site = new_site(3).start_slurm()
    script = "echo waiting; [ $TOCSIN_RANK != 0 ] || echo input bytes=$(wc -c)"
    launcher = site.launch(job, "salloc", "-Q", "--no-kill", "-N3", "mpiexec", "--spare-nodes", 1, "sh", "-c", script,
                           stdin=subprocess.PIPE)
    job.wait_for_output("^waiting", count=2)
    site.power_off(2)
    writer = job.launch("head", "-c", 20_000_000, "/dev/zero", stdout=launcher.stdin)
    job.wait_for_exit(writer)
    launcher.stdin.close()
    job.wait_for_output("^input bytes=20000000")


def test_slurms_variables_describe_all_the_nodes(new_site, job):
    site = new_site(3).start_slurm()
    site.launch(job, "salloc", "-Q", "-N3", "mpiexec", "sh", "-c",
                "echo $(hostname) $SLURM_PROCID $SLURM_NODEID $SLURM_NNODES $SLURM_JOB_NUM_NODES $SLURM_NODELIST")
    assert job.wait() == 0
    assert sorted(job.stdout.splitlines()) == [f"h{host} {host} {host} 3 3 h[0-2]" for host in range(3)]


def end_with_the_first_login_stopped(site, job, *flags, status=0):
    """Returns the launcher, and the ssh that holds back rank 0's result."""
    script = f"echo waiting; until [ -e go ]; do sleep 0.05; done; echo result $TOCSIN_RANK; exit {status}"
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1,h2", *flags, "sh", "-c", script)
    job.wait_for_output("^waiting", count=3)
    (ssh,) = [pid for pid in pids_of(site, site.login, "ssh") if "\0h0\0" in processes.read(pid, "cmdline")]
    processes.send([ssh], signal.SIGSTOP)
    (job.folder / "go").touch()
    return launcher, ssh


def test_the_last_output_is_awaited_through_a_cut(new_site, job):
    launcher, ssh = end_with_the_first_login_stopped(new_site(3).start_sshd(), job)
    job.wait_for_output("last output is still awaited from h0")
    processes.send([ssh], signal.SIGCONT)
    assert job.wait_for_exit(launcher) == 0 and "result 0" in job.stdout


@pytest.mark.parametrize("flags, status", [([], 1), (["--output-dir", "logs"], 0)], ids=["lost", "kept"])
def test_output_that_never_comes_fails_the_job(new_site, job, flags, status):
    launcher, ssh = end_with_the_first_login_stopped(new_site(3).start_sshd(), job, *flags)
    processes.send([ssh], signal.SIGKILL)
    assert job.wait_for_exit(launcher) == status and "contact with h0 was lost" in job.stderr


def test_a_job_that_has_failed_says_that_output_is_missing(new_site, job):
    launcher, _ = end_with_the_first_login_stopped(new_site(3).start_sshd(), job, status=7)
    assert job.wait_for_exit(launcher) == 7 and "contact with h0 was lost" in job.stderr


@needs_images
def test_no_checkpoint_covers_output_that_the_launcher_could_not_write(new_site, job):
    site = new_site(2).start_sshd()
    (job.folder / "marks").mkdir()
    with open("/dev/full", "w") as full:
        launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "--protect", "--checkpoint-dir", "saved",
                               "--checkpoint-every", "1h", program("printer"), 10, stdout=full)
    job.wait_for_output("could not be written")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == 1 and not list(job.folder.glob("saved/version-*"))


@needs_images
def test_the_launchers_output_outlasts_the_power_once_the_job_has_finished(new_site, job, tmp_path):
    site = new_site(2).start_sshd()
    with PoweredDisk(tmp_path / "disk") as disk:
        with open(disk.view / "results", "w") as results:
            launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "-n", 1, "--protect", "--checkpoint-dir", "saved",
                                   "printf", "42", stdout=results)
        assert job.wait_for_exit(launcher) == 0
        site.wait_until_clean()
        disk.cut_power()
        assert processes.text_of(disk.view / "results") == "42"


def give_each_host_a_disk(job):
    """It is at `own`, for whatever logs in by ./login, or runs under the command that this returns."""
    for name in "own", "disk-h0", "disk-h1", "disk-h2":
        (job.folder / name).mkdir()
    own_disk = f"unshare --mount sh -c 'mount --bind {job.folder}/disk-$(hostname) {job.folder}/own && exec \"$@\"' sh"
    (job.folder / "login").write_text('#!/bin/sh\nwhile [ "$1" != -- ]; do shift; done; host=$2; shift 3\n'
                                      f'exec ssh "$host" exec "$(cat {job.folder}/own_disk)" "$@"\n')
    (job.folder / "own_disk").write_text(own_disk)
    return own_disk


@needs_images
def test_the_input_is_compared_with_a_record_that_only_the_hosts_have(new_site, job):
    site = new_site(2).start_sshd()
    give_each_host_a_disk(job)

    def start(case):
        return site.launch(job, "bash", "-c", 'exec "$@" < <(seq 30000; echo $0; seq 200000)', case, "mpiexec", "--hosts", "h0,h1",
                           "--ssh", "sh ./login", "-n", 2, "--protect", "--checkpoint-dir", "own/saved",
                           program("file_steps"), "0:head -c 168898 > first", "@a", "0:wc -l > second")

    launcher = start("one")
    job.wait_for_output("^at a")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == 85
    (job.folder / "a").touch()
    assert job.wait_for_exit(start("two")) == 1 and "had another standard input" in job.stderr
    assert job.wait_for_exit(start("one")) == 0 and (job.folder / "second").read_text() == "200000\n"


@needs_images
@pytest.mark.parametrize("first, second", [("h0,h1,h2", "h0,h1"), ("h1,h2", "h0,h1,h2")], ids=["fewer", "more"])
def test_a_run_of_which_only_the_hosts_have_a_record_resumes_on_another_number_of_them(new_site, job, first, second):
    site = new_site(3).start_sshd()
    give_each_host_a_disk(job)

    def start(hosts):
        return site.launch(job, "mpiexec", "--hosts", hosts, "--ssh", "sh ./login", "-n", 6, "--protect", "--checkpoint-dir", "own/saved",
                           program("file_steps"), "0:echo one >> log", "@a", "5:echo two >> log")

    launcher = start(first)
    job.wait_for_output("^at a")
    launcher.terminate()
    assert job.wait_for_exit(launcher) == 85
    (job.folder / "a").touch()
    assert job.wait_for_exit(start(second)) == 0 and "resuming from checkpoint" in job.stderr
    assert (job.folder / "log").read_text() == "one\ntwo\n"


@needs_images
def test_an_old_disk_of_the_launchers_does_not_speak_for_the_hosts(new_site, job):
    site = new_site(3).start_sshd()
    own_disk = give_each_host_a_disk(job)

    def run_on(first, hosts):
        return job.wait_for_exit(site.launch(
            job, "sh", "-c", f'exec {own_disk} "$@"', "sh", "mpiexec", "--hosts", hosts, "--ssh", "sh ./login", "-n", 1,
            "--protect", "--checkpoint-dir", "own/saved", "--if-finished", "skip", "test", "-e", "input", node=first))

    (job.folder / "input").touch()
    assert run_on(0, "h0") == 0
    assert run_on(0, "h0,h1") == 0 and "already finished" in job.stderr
    (job.folder / "input").unlink()
    assert run_on(1, "h1,h2") == 1
    assert run_on(0, "h0,h1,h2") == 1 and "begun again on other hosts" in job.stderr
    shutil.rmtree(*job.folder.glob(".tocsin-undo-*"))  # Now only the hosts know of that run.
    assert run_on(0, "h0,h1,h2") == 1 and "holds an unfinished run" in job.stderr


def test_no_login_shell_sees_anything_that_it_could_act_on(new_site, job):
    site = new_site(1).start_sshd()
    (job.folder / "login").write_text('#!/bin/sh\nprintf %s "$*" >words\nexec ssh "$@"\n')
    (job.folder / "login").chmod(0o700)
    awkward = "one\ntwo! \\ 'three' %41 100% \u00e9"
    site.launch(job, "mpiexec", "--hosts", "h0", "--ssh", "./login", "printf", "%s\n", awkward)
    assert job.wait() == 0 and job.stdout == awkward + "\n"
    assert not set((job.folder / "words").read_text()) & set("\n!\\")


@needs_images
def test_sigterm_saves_the_job_through_one_login(new_site, job):
    site = new_site(3).start_sshd()
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1,h2", "--protect", "--checkpoint-dir", "saved", ORDINARY, "files")
    job.wait_for_output("^running", count=3)
    processes.send(pids_of(site, site.login, "ssh")[:2], signal.SIGKILL)
    launcher.terminate()
    assert job.wait_for_exit(launcher) == 85


@needs_images
def test_sigterm_ends_a_job_that_is_outside_mpi_for_long(new_site, new_job):
    """One job is before MPI_Init and has a launcher, and the other is past MPI_Finalize."""
    early, late = new_job(), new_job()
    flags = ["--protect", "--checkpoint-dir", "saved"]
    script = "echo waiting; sleep 1000"
    new_site(1).start_sshd().launch(early, "mpiexec", "--hosts", "h0", *flags, "sh", "-c", script)
    late.start("sh", "-c", f'"$@"; {script}', "sh", program("rank_failure"), "wait", 0, "after_init", "never", flags=flags)
    for job in early, late:
        job.wait_for_output("^waiting")
        job.launchers[0].terminate()
    for job in early, late:
        assert job.wait_for_exit(job.launchers[0], limit=120) == 1 and "no checkpoint could be taken" in job.stderr


def test_a_signal_for_the_program_harms_none_of_tocsins_processes(new_site, job):
    site = new_site(2).start_sshd()
    script = "echo waiting; until [ -e go ]; do sleep 0.05; done"
    launcher = site.launch(job, "mpiexec", "--hosts", "h0,h1", "sh", "-c", script)
    job.wait_for_output("^waiting", count=2)
    ours = [pid for host in site.hosts for pid in site.pids(host) if "tocsin\0proxy" in processes.read(pid, "cmdline")]
    for number in signal.SIGUSR1, signal.SIGUSR2, signal.SIGALRM, signal.SIGXCPU, signal.SIGRTMIN:
        processes.send([launcher.pid, *ours], number)
    (job.folder / "go").touch()
    assert job.wait_for_exit(launcher) == 0 and job.stderr == ""


@needs_images
@pytest.mark.parametrize("works", [True, False], ids=["filtered", "failing"])
def test_the_time_limit_is_found_or_its_lack_is_mentioned(new_site, job, works):
    site = new_site(1).start_slurm()
    (job.folder / "squeue").symlink_to("/bin/false")
    setting = "SQUEUE_NAMES=another" if works else "PATH=$PWD:$PATH"
    site.launch(job, "salloc", "-Q", "--time=60", "sh", "-c", f"{setting} mpiexec --protect --checkpoint-dir saved true")
    assert job.wait() == 0 and ("did not give the time limit" in job.stderr) != works


@needs_images
def test_a_slow_start_counts_against_the_time_limit(new_site, job):
    """The start takes all of the time. A job that missed that would see the file `stop`, and finish."""
    site = new_site(1).start_slurm()
    for name, script in ("squeue", "echo $SLURM_JOB_ID 0:15"), ("srun", 'sleep 15; exec /usr/bin/srun "$@"'):
        (job.folder / name).write_text(f"#!/bin/sh\n{script}\n")
        (job.folder / name).chmod(0o700)
    launcher = site.launch(job, "salloc", "-Q", "sh", "-c", 'PATH=$PWD:$PATH "$@"', "sh", "mpiexec", "--protect",
                           "--checkpoint-dir", "saved", "--events", "events.jsonl", ORDINARY, "files")
    job.wait_until(lambda: job.events("start"), "the start")
    with contextlib.suppress(subprocess.TimeoutExpired):
        launcher.wait(8)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(launcher) == 85


@needs_images
def test_a_job_follows_its_time_limit_up_and_down(new_site, job):
    """The stop is first due after 40 s. The second answer extends that, and the third, 45 s later, leaves no time."""
    site = new_site(2).start_slurm()
    (job.folder / "squeue").write_text('#!/bin/sh\necho >>asked\ncase $(wc -l <asked) in 1) left=1:00;; 2) left=15:00;; *) left=0:00;; esac\n'
                                       'echo $SLURM_JOB_ID $left\n')
    (job.folder / "squeue").chmod(0o700)
    launcher = site.launch(job, "salloc", "-Q", "-N2", "sh", "-c", 'PATH=$PWD:$PATH "$@"', "sh", "mpiexec", "--protect",
                           "--checkpoint-dir", "saved", ORDINARY, "files")
    assert job.wait_for_exit(launcher) == 85 and "time limit is near" in job.stderr
    assert processes.text_of(job.folder / "asked").count("\n") >= 3


def test_a_spare_makes_up_for_a_host_that_the_allocation_has_lost(new_site, job):
    site = new_site(3).start_slurm()
    script = "scontrol update NodeName=h1 State=DOWN Reason=silent; mpiexec --spare-nodes 1 -- hostname"
    launcher = site.launch(job, "salloc", "-Q", "--no-kill", "-N3", "sh", "-c", script)
    assert job.wait_for_exit(launcher) == 0 and sorted(job.stdout.split()) == ["h0", "h2"]


@pytest.fixture
def submit(job):
    """Runs the batch script as Slurm's job `number` would, on this machine alone."""
    def run_script(number, *words, **variables):
        path = f"{job.folder}:{program('load').parents[2] / 'bin'}:/usr/bin:/bin"
        return job.launch("bash", SCRIPT, *words, env={"PATH": path, "SLURM_JOB_ID": str(number), **variables})

    (job.folder / "scontrol").write_text('#!/bin/sh\necho scontrol "$@"\n')
    (job.folder / "scontrol").chmod(0o700)
    return run_script


def stop_mpiexec(job, script):
    processes.send(processes.children(script.pid), signal.SIGTERM)
    assert job.wait_for_exit(script) == 85


@needs_images
def test_a_cancelled_job_that_is_submitted_again_goes_on(job, submit):
    script = submit(1, "-n", 2, ORDINARY, "files")
    await_steps(job, job)
    stop_mpiexec(job, script)
    script = submit(2, "-n", 2, "--checkpoint-every", "1m", ORDINARY, "files")
    await_steps(job, job)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(script) == 0
    check_one_unbroken_run(job, job.stdout, 2)


@needs_images
def test_a_new_submission_may_have_loaded_a_module_but_not_changed_its_case(job, submit):
    script = submit(1, "-n", 2, ORDINARY, "files", STORM="1")
    await_steps(job, job)
    stop_mpiexec(job, script)
    (job.folder / "stop").touch()
    assert job.wait_for_exit(submit(2, "-n", 2, ORDINARY, "files", STORM="2")) == 1 and "another value of STORM" in job.stderr
    module = {"LOADEDMODULES": "gnuplot/5", "GNUPLOT_ROOT": "/opt/gnuplot", "MANPATH": "/opt/gnuplot/man"}
    assert job.wait_for_exit(submit(3, "-n", 2, ORDINARY, "files", STORM="1", **module)) == 0
    check_one_unbroken_run(job, job.stdout, 2)


@needs_images
def test_a_finished_run_is_a_success_only_to_a_requeued_job(job, submit):
    variables = [{}, {"SLURM_RESTART_COUNT": "1"}, {}]
    assert [job.wait_for_exit(submit(1, "true", **each)) for each in variables] == [0, 0, 1]


@needs_images
def test_a_task_of_an_array_has_a_folder_of_its_own_and_requeues_only_itself(job, submit):
    tasks = [submit(7 + task, ORDINARY, "messages", SLURM_ARRAY_JOB_ID="7", SLURM_ARRAY_TASK_ID=str(task))
             for task in range(2)]
    job.wait_for_output("^running", count=2)
    stop_mpiexec(job, tasks[0])
    assert re.findall("^scontrol.*", job.stdout, re.MULTILINE) == ["scontrol requeue 7_0"]


@needs_images
@pytest.mark.parametrize("words", [["--oversubscribe", "{}"], ["--wdir={}", "true"], ["-wd", "{}", "true"]])
def test_two_runs_get_two_folders_whatever_their_flags(job, submit, words):
    for number, name in enumerate(["env", "pwd"]):
        (job.folder / name).mkdir()
        assert job.wait_for_exit(submit(number, *(word.format(name) for word in words))) == 0
    assert len(list(job.folder.glob("checkpoints-*"))) == 2


@pytest.mark.parametrize("words", [
    "-wdir {} model", "--wd {} model", "-wdir={} model", "--x CASE={} model", "--genv CASE {} model", "-env=CASE {} model",
    "-oversubscribe {}", "-protect {}", "--genvall {}", "-mca a b {}", "--mca=a b {}", "-- -{} a"])
def test_the_batch_script_reads_flags_as_mpiexec_does(job, submit, words):
    """Its folder depends on the case, and on no flag that is of no consequence."""
    def folder_for(line):
        assert job.wait_for_exit(submit(1, *line.split())) == 0
        return (job.folder / "named").read_text()

    (job.folder / "mpiexec").write_text(f'#!/bin/sh\n[ $1 = --show-command ] && exec {tool("mpiexec")} "$@"\necho "$3" > named\n')
    (job.folder / "mpiexec").chmod(0o700)
    assert folder_for(words.format("one")) == folder_for("-n 2 " + words.format("one")) != folder_for(words.format("two"))
