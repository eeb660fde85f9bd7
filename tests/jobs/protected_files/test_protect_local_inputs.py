"""A rank that has moved does not take its new host's file for an input that it has read and closed."""

import subprocess

import pytest
from harness import HAS_ROOT, program
from protecting import kill_nodes, needs_images, tocsin

pytestmark = [needs_images, pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")]

STEPS = program("file_steps")
ON_DEMAND = ["--protect", "--checkpoint-every", "1h"]
SAVED = 85
OWN_PART = "echo $0 >own/part"
NEARLY_ALIKE = "truncate -s 3M own/part; printf $0 | dd of=own/part bs=1 seek=2000000 conv=notrunc status=none"
REFUSAL = "own/part here is another file than the one that it has read"


def on_own_disk(making, name):
    return ["unshare", "--mount", "sh", "-ec", f'mkdir -p own; mount -t tmpfs disk own; {making}; exec "$@"', str(name)]


def save_at(job, gate, *flags):
    job.wait_for_output(f"^at {gate}")
    assert tocsin(job, "checkpoint", *flags).returncode == 0


def move_rank_2(job, making, then, flags=()):
    """All ranks read their parts. A checkpoint on the new host has to pass on what the old one had."""
    job.plan(STEPS, *(f"{rank}:cat own/part >/dev/null" for rank in range(3)), "@a", "@b", then,
             ranks=3, nodes=3, flags=[*ON_DEMAND, *flags])
    for node in range(3):
        job.start_node(node, prefix=on_own_disk(making, node))
    save_at(job, "a")
    kill_nodes(job, 2)
    (job.folder / "a").touch()
    save_at(job, "b")
    (job.folder / "b").touch()
    return job.wait()


@pytest.mark.parametrize("making", [OWN_PART, NEARLY_ALIKE, "truncate -s 10$0 own/part"], ids=["other", "nearly alike", "length"])
def test_a_rank_that_has_moved_does_not_open_a_namesake(job, making):
    assert move_rank_2(job, making, "2:cat own/part >result") != 0 and REFUSAL in job.stderr


@pytest.mark.parametrize("making, then, flags", [
    ("seq 100000 >own/part; touch -d 202$0-01-01 own/part", "2:cat own/part >result", []),
    (OWN_PART, "0:cat own/part >result", []),
    (OWN_PART, "1:cat own/part >result", []),
    (OWN_PART, "2:echo new >own/part; cat own/part >result", []),
    (OWN_PART, "2:cat own/part >result", ["--same-files", "own/part"]),
    (OWN_PART, "2:cat own/part >result", ["--protect-ignore", "own"]),
], ids=["copy", "rank 0 stayed", "rank 1 stayed", "written anew", "vouched for", "ignored"])
def test_any_other_use_of_such_a_path_goes_on(job, making, then, flags):
    assert move_rank_2(job, making, then, flags) == 0


@pytest.mark.parametrize("name, before", [("late", "true"), (".late", "true"), ("late.sh", "cat own/late.sh"), ("late", "cat own/late own/[1-9]*")],
                         ids=["never read", "hidden", "a script", "among many"])
def test_a_rank_that_has_moved_reads_no_file_of_its_new_host_without_proof(job, name, before):
    job.plan(STEPS, f"2:{before} >/dev/null", "@a", f"2:cat own/{name} >result", ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=on_own_disk(f"echo $0 >own/{name}; (cd own; touch $(seq 300))", node))
    save_at(job, "a")
    kill_nodes(job, 2)
    (job.folder / "a").touch()
    assert job.wait() != 0 and f"own/{name} here is" in job.stderr and "--same-files" in job.stderr


def test_nor_does_one_that_has_resumed_on_another_host(new_job):
    def run_on(host):
        return next_run(new_job).start(STEPS, "@a", "0:cat own/part >result", flags=[*ON_DEMAND, "--checkpoint-dir", "saved"],
                                       under=on_own_disk(OWN_PART, host))

    save_at(job := run_on("first"), "a", "--stop")
    assert job.wait() == SAVED
    (job.folder / "a").touch()
    refused = run_on("second")
    assert refused.wait() != 0 and "own/part here is on another disk" in refused.stderr


def test_a_rank_that_has_moved_does_not_overwrite_what_another_has_open(job):
    job.plan("sh", "-c", '[ $TOCSIN_RANK = 2 ] || exec 7<own/part; exec "$@"', "sh", STEPS, "@a", "2:echo new >own/part",
             ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=on_own_disk(OWN_PART, node))
    save_at(job, "a")
    kill_nodes(job, 2)
    (job.folder / "a").touch()
    assert job.wait() != 0 and f"using {job.folder}/own/part" in job.stderr


def test_nor_does_it_read_on_in_a_copy_that_another_may_overwrite(job):
    job.plan("sh", "-c", '[ $TOCSIN_RANK = 2 ] && exec 7<own/part || echo same >own/part; exec "$@"', "sh", STEPS, "@a",
             ranks=3, nodes=3, flags=ON_DEMAND)
    for node in range(3):
        job.start_node(node, prefix=on_own_disk("echo same >own/part", node))
    save_at(job, "a")
    kill_nodes(job, 2)
    job.wait_until(lambda: job.events("rollback"), "a rollback")
    (job.folder / "a").touch()
    assert job.wait() != 0 and f"using {job.folder}/own/part" in job.stderr


def next_run(new_job):
    job = new_job()
    job.folder = new_job.jobs[0].folder
    (job.folder / "events.jsonl").unlink(missing_ok=True)
    return job


def test_later_checkpoints_remember_the_input_of_the_first_host(new_job):
    def run_on(host):
        job = next_run(new_job)
        for folder in "own", host:
            (job.folder / folder).mkdir(exist_ok=True)
        (job.folder / host / "part").write_text(host + "\n")
        on_host = ["unshare", "--mount", "--uts", "sh", "-ec",
                   'mount --bind $0 own; hostname $0; exec "$@"', host]
        return job.start(STEPS, "0:cat own/part >result", "@a", "@b", "0:cat own/part >>result",
                         flags=[*ON_DEMAND, "--checkpoint-dir", "saved"], under=on_host)

    for host, gate in ("first", "a"), ("second", "b"):
        job = run_on(host)
        save_at(job, gate, "--stop")
        assert job.wait() == SAVED
        (job.folder / gate).touch()
    refused = run_on("second")
    assert refused.wait() != 0 and REFUSAL in refused.stderr
    assert run_on("first").wait() == 0 and (job.folder / "result").read_text() == "first\nfirst\n"


def test_an_input_may_be_edited_between_two_runs_on_one_host_on_the_users_word(new_job):
    def run(*flags):
        return next_run(new_job).start(STEPS, "0:cat case/part >result", "@a", "0:cat case/part >>result",
                                       flags=[*ON_DEMAND, "--checkpoint-dir", "saved", *flags])

    folder = new_job().folder
    subprocess.run("mkdir case; echo old >case/part", shell=True, cwd=folder, check=True)
    job = run()
    save_at(job, "a", "--stop")
    assert job.wait() == SAVED
    subprocess.run("mv case old; mkdir case; echo newer >case/part; touch a", shell=True, cwd=folder, check=True)
    refused = run()
    assert refused.wait() != 0 and f"has replaced {folder}/case/part, which the run has read" in refused.stderr
    assert run("--same-files", "case").wait() == 0 and (folder / "result").read_text() == "old\nnewer\n"
