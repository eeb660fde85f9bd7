"""Calls by path on the kernel's NFS: what they cost its server, and two clients that race for a name."""

import re

import pytest
from harness import program, tool
from protecting import await_rollback, needs_images

pytestmark = needs_images


def test_a_full_node_makes_few_calls_to_the_server(new_guests):
    guests = new_guests(2).start_nfs()

    def count(folder, flags):
        output = guests.run(1, f"mkdir {folder}; cd {folder}; {tool('mpiexec')} -n 16 {flags} {program('server_calls')} 2")
        return {action: float(calls) for action, calls in re.findall(r"action=(\w+) calls=(\S+)", output)}

    plain, protected = count("/nfs3/plain", ""), count("/nfs3/protected", "--protect --checkpoint-every 1h")
    # How many calls share a turn depends on the scheduler, so these bounds hold even if none do.
    for action, added_max in {"create": 18, "append": 16, "remove": 16, "rename": 34}.items():
        assert 1 <= plain[action] < protected[action] <= plain[action] + added_max, (plain, protected)


def test_hosts_in_folders_of_their_own_ask_the_server_for_no_lock_and_no_time(new_job, new_guests):
    guests = new_guests(3).start_nfs()
    guests.run(0, "modprobe nfsv4; mkdir /nfs4; mount -t nfs -o vers=4.2 g0:/ /nfs4")

    def count(kind):
        return int(guests.run(1, f"sed -n '/on .nfs4 /,$s/^\\s*{kind}: //p' /proc/self/mountstats").split()[0])

    for hosts in (2, 3):
        guests.run(0, f"mkdir -p /disk/export/{hosts}/own{{0..2}}")
        before = {kind: count(kind) for kind in ("LINK", "SYMLINK", "SETATTR")}
        job = new_job()
        job.start_nodes("bash", "-c", 'for name in {1..60}; do : >own$TOCSIN_RANK/$name; done', ranks=hosts, nodes=hosts,
                        network=guests, flags=["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "60s",
                                               "--hosts", ",".join(guests.addresses[:hosts]), "--wdir", f"/nfs4/{hosts}"])
        assert job.wait() == 0
        drafts, locks, settings = (count(kind) - earlier for kind, earlier in before.items())
        assert drafts >= 60 and locks < 30 and settings < 30, (drafts, locks, settings)


@pytest.mark.parametrize("version, export", [("3", "/disk/export"), ("4.2", "/")])
def test_two_clients_that_race_for_a_name_are_undone(job, new_guests, full, version, export):
    if not full:
        pytest.skip("on an overloaded machine a guest stalls until it is evicted: pass --full")
    guests = new_guests(2).start_nfs()
    folder = f"/nfs{version[0]}"
    guests.run(0, f"modprobe nfsv{version[0]}; mkdir {folder}; mount -t nfs -o vers={version} g0:{export} {folder}")
    guests.run(0, "cd /disk/export; for name in latest own.{0..7}; do echo old >$name; done")
    job.start_nodes(program("contested_names"), job.folder / "stop", ranks=8, nodes=2, network=guests,
                    flags=["--protect", "--checkpoint-every", "1h", "--wdir", folder])
    for guest in (1, 0):
        job.wait_for_output("^replaced", count=job.stdout.count("replaced") + 4)
        await_rollback(job, lambda guest=guest: guests.run(guest, "kill -9 $(pidof -s contested_names)"))
    (job.folder / "stop").touch()
    assert job.wait() == 0


def test_a_client_opens_the_file_that_another_has_just_renamed_into_place(new_job, new_guests):
    """Unprotected, its cached name leads to a file that is gone, and so it asks again. But the journal keeps that file."""
    guests = new_guests(2).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3")
    for folder, flags in {"plain": [], "protected": ["--protect", "--checkpoint-every", "1h"]}.items():
        guests.run(0, f"mkdir /nfs3/{folder}; cd /nfs3/{folder}; echo old >read; echo old >update")
        guests.run(1, "ls /nfs3")
        job = new_job()
        job.start_nodes(program("replaced_inputs"), ranks=2, nodes=2, network=guests,
                        flags=[*flags, "--pause-tolerance", "25s", "--wdir", f"/nfs3/{folder}"])
        assert job.wait() == 0
        assert re.findall("after .*", job.stdout) == ["after read new", "after update new"], folder
