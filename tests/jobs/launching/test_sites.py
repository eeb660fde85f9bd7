"""Slurm and host names as sites set them up."""

import pytest
from harness import processes, program

WHERE = ["sh", "-c", f'{program("file_steps")} && echo $TOCSIN_RANK $(hostname) ${{SLURM_STEP_ID:+slurm}}']
CLOUD = "NodeName=Cloud-[0-1] NodeHostname=h[0-1] NodeAddr={0[0]},{0[1]} CPUs=4"


def places(job):
    return sorted(line.strip() for line in job.stdout.splitlines())


@pytest.mark.parametrize("start", [["salloc", "-Q", "-N2"], ["salloc", "-Q", "-N2", "srun", "-n1", "-N1", "env", "SLURM_STEP_NUM_TASKS=1"]],
                         ids=["from the login node", "from a node"])
def test_slurms_names_need_not_be_those_of_hosts(new_site, job, start):
    site = new_site(2)
    site.start_slurm(nodes=CLOUD.format(site.network.addresses))
    site.launch(job, *start, "mpiexec", "-n", 2, *WHERE)
    assert job.wait() == 0 and places(job) == ["0 h0 slurm", "1 h1 slurm"]


@pytest.mark.parametrize("hosts", ["h1.site.example,H0", "cloud-1,CLOUD-0", "{0[1]},{0[0]}", "second,first", "me@h1,localhost"])
def test_any_name_of_an_allocated_host_stays_with_slurm(new_site, job, hosts):
    """No sshd runs."""
    site = new_site(2)
    addresses = site.network.addresses
    site.add_names(f"{addresses[0]} first", f"{addresses[1]} second h1.site.example")
    site.start_slurm(nodes=CLOUD.format(addresses))
    (job.folder / "script").write_text(f"#!/bin/sh\nmpiexec --hosts {hosts.format(addresses)} \"$@\"\n")
    assert job.wait_for_exit(site.launch(job, "sbatch", "-N2", "--ntasks-per-node=2", "--wait", "--output=out", "script", *WHERE)) == 0
    assert sorted((job.folder / "out").read_text().splitlines()) == ["0 h1 slurm", "1 h1 slurm", "2 h0 slurm", "3 h0 slurm"]


def test_leaving_slurm_is_mentioned(new_site, job):
    site = new_site(2).start_slurm().start_sshd()
    site.launch(job, "salloc", "-Q", "--nodelist=h0", "mpiexec", "--hosts", "h0,h1", *WHERE)
    assert job.wait() == 0 and places(job) == ["0 h0", "1 h1"]
    assert "h1 is no node of this Slurm job" in job.stderr


def test_slurms_variables_reach_the_ranks_and_not_srun(new_site, job):
    """Of these, the first two would break this srun, and the rest one that is newer."""
    site = new_site(2).start_slurm()
    meant = {"SLURM_SRUN_MULTI": "1", "SLURM_HOSTFILE": "missing", "SRUN_OUTPUT": "step.out", "SLURM_TRES_BIND": "gres/gpu:per_task:1",
             "SLURM_OOM_KILL_STEP": "1", "SLURM_CPUS_PER_TASK": "2", "SLURM_OPTION_OF_NEXT_YEAR": "1"}
    (job.folder / "srun").write_text('#!/bin/sh\nenv >seen.$$\nexec /usr/bin/srun "$@"\n')
    (job.folder / "srun").chmod(0o700)
    settings = [f"{name}={value}" for name, value in meant.items()]
    site.launch(job, "salloc", "-Q", "-N2", "sh", "-c", 'PATH=$PWD:$PATH exec env "$@"', "sh", *settings, "SLURM_STEP_NODELIST=stale", "mpiexec", "env")
    assert job.wait() == 0
    printed = job.stdout.splitlines()
    assert [printed.count(setting) for setting in settings] == [2] * len(settings)
    assert "SLURM_STEP_NODELIST=h1" in printed and "SLURM_EXTERNAL_LAUNCHER=1" not in printed
    for seen in (path.read_text().splitlines() for path in job.folder.glob("seen.*")):
        assert not set(seen) & set(settings) and {"SLURM_EXTERNAL_LAUNCHER=1", "SLURM_OOM_KILL_STEP=0"} <= set(seen)
    assert len(list(job.folder.glob("seen.*"))) == 2


@pytest.mark.parametrize("name", ["localhost", "127.0.0.1", "mine"])
def test_a_name_that_leads_to_loopback_can_stand_beside_other_hosts(new_site, job, name):
    site = new_site(2)
    site.add_names("127.0.1.1 mine")
    site.start_sshd().launch(job, "mpiexec", "--hosts", f"h1,{name}", *WHERE, node=0)
    assert job.wait() == 0 and places(job) == ["0 h1", "1 h0"]


def test_each_host_is_logged_in_to_once_and_as_its_own_user(new_site, job):
    site = new_site(2).start_sshd()
    (job.folder / "hosts").write_text("root@H0 SLOTS=2\nh1\nh0\n")
    (job.folder / "login").write_text('#!/bin/sh\necho "$@" >>logins\nexec ssh "$@"\n')
    site.launch(job, "mpiexec", "--hostfile", "hosts", "--ssh", "sh ./login", *WHERE)
    assert job.wait() == 0 and places(job) == ["0 h0", "1 h0", "2 h0", "3 h1"]
    logins = processes.text_of(job.folder / "logins").splitlines()
    assert sorted(("-- H0 " in line, "-l root " in line) for line in logins) == [(False, False), (True, True)]
