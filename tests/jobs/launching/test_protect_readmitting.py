"""`tocsin join` and `--readmit`, against a real sshd or slurmd on each host."""

import os

from harness import processes
from joining import await_newcomer, await_ranks_on
from protecting import ORDINARY, PROTECT, await_checkpoint, check_files, finish, needs_images

pytestmark = needs_images

FLAGS = ["-n", 4, "--events", "events.jsonl", *PROTECT]


def run_tool(site, job, *words):
    command = site.launch(job, "tocsin", *words, "--timeout", "60s")
    return job.wait_for_exit(command), command.output.read_text() + command.errors.read_text()


def kill_tocsin_on(site, host):
    pids = [pid for pid in site.pids(host) if processes.read(pid, "cmdline").split("\0")[1:2] == ["proxy"]]
    assert pids
    processes.send([pid for root in pids for pid in processes.family(root)], 9)


def finish_on(site, job):
    (job.folder / "stop").touch()
    job.wait_for_exit(job.launchers[0])
    site.wait_until_clean()
    check_files(job, 4, finish(job, 4))


def test_a_new_host_is_brought_in_over_ssh_and_gets_the_input(new_site, job):
    site = new_site(3).start_sshd()
    data = os.urandom(1 << 20)
    (job.folder / "input").write_bytes(data)
    script = f'{ORDINARY} files </dev/null && cat >copy.$TOCSIN_RANK'
    with (job.folder / "input").open() as file:
        site.launch(job, "mpiexec", "--hosts", "h0,h1", *FLAGS, "sh", "-c", script, stdin=file)
    await_checkpoint(job)
    assert run_tool(site, job, "join", "h1") == (1, "tocsin: h1 is in the job already, as node 1\n")
    status, text = run_tool(site, job, "join", "h9")
    assert status == 1 and "h9" in text
    assert run_tool(site, job, "join", "h2") == (0, "h2 has joined as node 2.\n")
    assert run_tool(site, job, "drain", "h0")[0] == 0
    await_ranks_on(job, [1, 2])
    finish_on(site, job)
    assert (job.folder / "copy.0").read_bytes() == data


def test_a_host_that_is_asked_for_again_on_its_way_in_keeps_its_login(new_site, job):
    def logins():
        return [pid for pid in site.pids(2) if processes.read(pid, "cmdline").split("\0")[1:2] == ["proxy"]]

    def clients():
        return site.on_login("ss", "-xH", "state", "established").count("tocsin-launcher")

    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h0,h1", *FLAGS, ORDINARY, "files")
    await_checkpoint(job)
    site.network.drop_matching("ip protocol udp", node=2)
    first = site.launch(job, "tocsin", "join", "h2")
    job.wait_until(site.network.packets_harmed, "the host to ask for a seat")
    login = logins()
    second = site.launch(job, "tocsin", "join", "h2")
    job.wait_until(lambda: clients() == 2, "the second request")
    assert run_tool(site, job, "checkpoint")[0] == 0
    site.network.end_losses()
    assert job.wait_for_exit(first) == job.wait_for_exit(second) == 0
    assert login[0] in logins() and run_tool(site, job, "drain", "h0")[0] == 0
    await_ranks_on(job, [1, 2])
    finish_on(site, job)


def test_the_launchers_machine_finds_a_job_whose_hosts_have_lost_their_first_nodes(new_site, job):
    site = new_site(2).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h0,h1", "--local-nodes", 2, *FLAGS, ORDINARY, "files")
    await_checkpoint(job)
    for node in (0, 2):
        assert run_tool(site, job, "drain", node)[0] == 0
        (agent,) = [event["pid"] for event in job.events("agent_start") if event["node"] == node]
        job.wait_until(lambda: not processes.read(agent, "cmdline"), "the agent to exit")
    assert run_tool(site, job, "checkpoint")[0] == 0
    finish_on(site, job)


def replace_in_turn(site, job, hosts):
    await_checkpoint(job)
    nodes = [0, 1, 2]
    for host in hosts:
        nodes[host] = await_newcomer(job, lambda host=host: kill_tocsin_on(site, host))
        await_ranks_on(job, nodes)
    finish_on(site, job)


def test_each_lost_host_is_readmitted_over_ssh(new_site, job):
    site = new_site(3).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-2]", "--readmit", *FLAGS, "--checkpoint-dir", "saved", ORDINARY, "files")
    replace_in_turn(site, job, [0, 1, 2])


def test_a_lost_host_is_readmitted_under_slurm(new_site, job):
    site = new_site(3).start_slurm()
    site.launch(job, "salloc", "--nodes=3", "mpiexec", "--readmit", *FLAGS, ORDINARY, "files")
    replace_in_turn(site, job, [1])


def test_a_host_that_still_has_a_node_is_not_joined_until_it_is_drained(new_site, job):
    site = new_site(2).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h0,h1", "--local-nodes", 2, *FLAGS, ORDINARY, "files")
    await_checkpoint(job)
    assert run_tool(site, job, "drain", "h1-0")[0] == 0
    job.wait_until(lambda: len(job.events("eviction")) >= 3, "the eviction")
    status, text = run_tool(site, job, "join", "h1")
    assert status == 1 and "in the job already, as node 3" in text
    assert run_tool(site, job, "drain", "h1")[0] == 0
    job.wait_until(lambda: len(job.events("eviction")) >= 5, "the eviction")
    assert run_tool(site, job, "join", "h1")[0] == 0
    finish_on(site, job)


def test_the_tools_find_a_job_that_has_none_of_its_first_hosts_left(new_site, job):
    site = new_site(4).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h0,h1", *FLAGS, ORDINARY, "files")
    await_checkpoint(job)
    for words in ("join h2", "drain h0", "drain h1", "join h3"):
        assert run_tool(site, job, *words.split())[0] == 0
    await_ranks_on(job, [2, 3])
    finish_on(site, job)


def test_a_restarted_host_is_brought_in_while_the_job_waits_for_its_old_node(new_site, job):
    site = new_site(7).start_sshd()
    site.launch(job, "mpiexec", "--hosts", "h[0-6]", *FLAGS, "-n", 7, ORDINARY, "files")
    await_checkpoint(job)
    site.network.isolate(3, 5)  # They hold both copies of node 1's shard.
    site.network.unplug(1)
    kill_tocsin_on(site, 1)
    job.wait_until(lambda: any("to join again" in event["cause"] for event in job.events("wait")), "the wait")
    site.network.plug_in(1)
    assert run_tool(site, job, "join", "h1") == (0, "h1 has joined as node 7.\n")
    site.network.heal()
    await_ranks_on(job, [0, 2, 3, 4, 5, 6, 7])
    (job.folder / "stop").touch()
    check_files(job, 7, finish(job, 7))
