"""`mpiexec -n 1 ice : -n 3 ocean` is one job, in which each rank keeps its own program."""

import pytest
from coupling import coupled, finish_coupled, kill_agent
from harness import program, tool


@pytest.mark.parametrize("flags, mode", [(["--max-restarts", 1], []), ([], ["repair"])], ids=["restart", "repair"])
def test_the_ranks_of_a_lost_node_come_back_as_their_own_programs(job, flags, mode):
    job.launch(tool("mpiexec"), "--hosts", "127.0.0.1:3,127.0.0.2:1,127.0.0.3:1", *flags, *coupled(job, *mode))
    job.wait_for_output("^running", count=4)
    kill_agent(job, 0)
    job.wait_for_output("^running", count=8)
    finish_coupled(job)


def test_a_child_runs_the_program_of_its_parent(job):
    job.launch(tool("mpiexec"), "--local-nodes", 2, *coupled(job, "spawn"))
    finish_coupled(job)
    assert sorted((child["name"], child["appnum"]) for child in job.records("child")) == [("ice", 0)] + [("ocean", 0)] * 3


def test_no_program_starts_if_one_is_missing(job):
    job.launch(tool("mpiexec"), "-n", 1, "touch", "output", ":", "-n", 1, "./missing")
    assert job.wait() == 1 and "cannot run ./missing" in job.stderr
    assert not (job.folder / "output").exists()


def test_each_program_may_name_its_hosts_over_ssh(new_site, job):
    (job.folder / "stop").touch()
    where = 'echo $TOCSIN_RANK $(hostname) && exec "$0" stop >/dev/null'
    new_site(2).start_sshd().launch(job, "mpiexec", "-host", "h1", "-n", 1, "sh", "-c", where, program("coupled_ice"),
                                    ":", "-host", "h0:2", "sh", "-c", where, program("coupled_ocean"))
    assert (job.wait(), sorted(job.stdout.splitlines())) == (0, ["0 h1", "1 h0", "2 h0"])
