"""Ranks make random use of what was staged on their first hosts, while hosts come and go. They must see what they see without faults."""

import random

import pytest
from protecting import needs_images
from test_protect_generated_disks import GATES, RANKS, Hosts
from test_protect_own_disks import lasting_disks
from test_protect_resuming import needs_root
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import shell

pytestmark = [needs_images, needs_root]

FOLDERS = ["own", "own/a", "own/b", "own/a/x"]


class UncleanedHosts(Hosts):
    def _may_empty(self, disk):
        pass


def draw_staging(rng, host):
    """All hosts use the same folders, but each has its own names for the rest. Nobody reads a large file."""
    kinds = [f"echo {host} > s{host}.0", f"echo {host}{host} > s{host}.1", f"touch s{host}.2", f"truncate -s 1M big{host}", f"ln -s s{host}.0 l{host}"]
    return "; ".join(f"mkdir -p {folder}; (cd {folder}; {kind})" for folder in rng.sample(FOLDERS, 3) for kind in rng.sample(kinds, 3))


def draw_command(rng, rank, gate):
    folder, other = rng.sample(FOLDERS, 2)
    small = f"s{rank}.{rng.randrange(3)}"
    command = rng.choice([
        f"cat {folder}/s*", f"cat {folder}/l*", f"test -e {folder}/s{rng.randrange(RANKS + 1)}.0", f"stat -c %s {folder}/big*", f"test -d {folder}",
        f"rm {folder}/{small}", f"rm {folder}/big*", f"rm -r {folder}/x", f"rm -rf {folder}/*", f"rmdir {folder}/x", f"mkdir {folder}/x", f"mkdir -p {folder}",
        f"mv {folder}/{small} {other}/n{rank}.{gate}", f"cp {folder}/{small} {other}/n{rank}.{gate}", f"echo {gate} >> {folder}/n{rank}.0", "echo own/*/*"])
    return f"(echo '{command}'; {command}; echo $?; ls -R own | xargs) >> result.{rank} 2>/dev/null"


@pytest.mark.parametrize("seed", [2, 44, 46])
def test_ranks_see_what_they_would_on_their_first_hosts(next_run, tmp_path, seed):
    rng = random.Random(seed)
    stagings = [draw_staging(rng, host) for host in range(RANKS + rng.choice([0, 1]))]
    for rank in range(RANKS):
        shell([], f"mkdir -p {tmp_path}/{rank}/own; cd {tmp_path}/{rank}; {stagings[rank]}")
    steps = []
    for gate in range(GATES):
        for rank in rng.choices(range(RANKS), k=4):
            command = draw_command(rng, rank, gate)
            shell([], f"cd {tmp_path}/{rank}; set +e; {command}")
            steps.append(f"{rank}:{command}")
        steps.append(f"@g{gate}")

    with lasting_disks(next_run().folder, len(stagings)) as disks:
        for disk, staging in zip(disks, stagings):
            shell(disk, staging)
        hosts = UncleanedHosts(next_run, disks, rng, steps)
        for gate in (f"g{number}" for number in range(GATES)):
            hosts.job.wait_for_output(f"^at {gate}")
            hosts.strike(gate)
            (hosts.job.folder / gate).touch()
        hosts.job.wait()
    assert 0 in {launcher.returncode for launcher in hosts.job.launchers}
    for rank in range(RANKS):
        assert (hosts.job.folder / f"result.{rank}").read_text() == (tmp_path / f"{rank}/result.{rank}").read_text()
