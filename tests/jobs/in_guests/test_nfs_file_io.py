"""MPI's files on the kernel's NFS, without --protect."""

import pytest
from harness import program


def test_all_ranks_open_the_new_file_once_the_old_one_is_renamed(job, new_guests, full):
    if not full:
        pytest.skip("on an overloaded machine a guest stalls until it is evicted: pass --full")
    guests = new_guests(2).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3")
    job.start_nodes(program("reused_file_names"), "rotates", ranks=2, nodes=2, network=guests, flags=["--wdir", "/nfs3"])
    assert job.wait() == 0 and guests.run(0, "cd /disk/export; cat state.old state").strip() == "aabb"


def test_no_hosts_cache_hides_what_another_has_written(job, new_guests):
    guests = new_guests(2).start_nfs()
    guests.run(0, "modprobe nfsv3; mkdir /nfs3; mount -t nfs -o vers=3 g0:/disk/export /nfs3")
    guests.run_on_each([0, 1], "ln -s /nfs3/linked /disk/link")
    job.start_nodes(program("nfs_files"), "all_in_turn", ranks=4, nodes=2, network=guests, flags=["--wdir", "/nfs3"])
    assert job.wait() == 0 and guests.run(0, "cat /disk/export/linked").strip() == "abcd" * 3
