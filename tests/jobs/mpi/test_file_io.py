"""MPI's file I/O, with and without faults."""

import os
import shutil
import struct
import subprocess

import pytest
from harness import HAS_ROOT, program, tool
from harness.job import ROOT
from harness.power import PoweredDisk
from harness.shared_folder import Mount
from protecting import needs_images, tocsin


@pytest.mark.parametrize("ranks, nodes", [(1, 1), (4, 1), (7, 3)])
def test_random_views_put_each_byte_in_its_place(run_scenario, ranks, nodes):
    run_scenario("file_io", "random_views", ranks, ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("name", ["nonblocking_collectives_do_not_wait", "atomic_mode", "representations", "errors",
                                  "revoke_ends_a_collective"])
def test_scenario(run_scenario, name):
    run_scenario("file_io", name, ranks=5, nodes=2)


def test_a_representation_scales_only_displacements_that_count_items(run_scenario):
    run_scenario("file_io", "external32_displacements", ranks=1, nodes=1)


def test_a_read_that_ends_within_an_item_delivers_its_numbers(run_scenario):
    run_scenario("file_io", "file_ends_within_an_item", ranks=1, nodes=1)


def test_an_aggregator_keeps_no_copy_of_a_region_for_each_rank(run_scenario):
    run_scenario("file_io", "ranks_share_a_region", ranks=24, nodes=2)


def test_the_shared_pointer_orders_writes_and_leaves_no_file(run):
    job = run(program("file_io"), "shared_pointer", ranks=5, nodes=2)
    assert job.status == 0 and not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("link", [os.symlink, os.link])
def test_links_in_different_folders_share_one_pointer(job, link):
    (job.folder / "data").touch()
    for rank in range(4):
        (job.folder / f"member{rank}").mkdir()
        link(job.folder / "data", job.folder / f"member{rank}/data")
    assert job.start(program("file_io"), "appends_by_a_name_of_its_own", ranks=4, nodes=2).wait() == 0
    assert sorted((job.folder / "data").read_text()) == list("abcd") and not list(job.folder.rglob(".tocsin-*"))


@pytest.mark.parametrize("victim", range(4))
def test_a_death_ends_a_collective_write_and_what_was_synced_stays(run, victim):
    job = run(program("file_io"), "death_while_writing", victim, victim, ranks=4, nodes=2)
    assert job.status == 0 and len(job.records("passed")) == 3


def test_the_shared_pointer_outlasts_a_close_that_a_death_has_failed(run):
    job = run(program("file_io"), "shared_write_after_a_failed_close", ranks=3, nodes=3)
    assert job.status == 0 and (job.folder / "data").read_text() == "ab"
    assert not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("nodes", [1, 3])
def test_an_atomic_read_does_not_give_half_of_a_dead_ranks_write(job, nodes):
    (job.folder / "data").write_text("aa")
    assert job.start(program("file_io"), "writer_dies_in_atomic_mode", ranks=3, nodes=nodes).wait() == 0
    assert len(job.records("passed")) == 2 and (job.folder / "data").read_text() == "ba"


def test_atomic_mode_excludes_another_opening_of_the_file(run_scenario):
    run_scenario("file_io", "atomic_mode_in_two_openings", ranks=4, nodes=2)


def test_a_change_to_atomic_mode_loses_no_shared_write_of_another_thread(run_scenario):
    run_scenario("file_io", "appends_while_a_thread_changes_the_mode", ranks=3, nodes=1)


def test_the_shared_pointer_outlasts_a_death_once_atomic_mode_is_off(run):
    job = run(program("file_io"), "appends_after_atomic_mode_and_a_death", ranks=3, nodes=3)
    assert job.status == 0 and (job.folder / "data").read_text() == "xx"


ATOMIC_MODE, SHARED_POINTER = range(2)


def freeze_the_holder(job, *arguments, flags=()):
    """Node 1 is evicted, and its processes stay, with their locks."""
    job.start_nodes(program("file_io"), *arguments, ranks=3, nodes=3,
                    flags=["--pause-tolerance", "1s", "--stall-timeout", "3s", *flags])
    job.wait_until((job.folder / "stopped").exists, "rank 1 to hold the lock")
    job.freeze_nodes(1)


@pytest.mark.parametrize("lock, is_revoked", [(ATOMIC_MODE, 0), (SHARED_POINTER, 0), (SHARED_POINTER, 1)])
def test_no_rank_waits_for_the_file_lock_of_an_evicted_node(job, lock, is_revoked):
    freeze_the_holder(job, "holder_of_a_lock_is_lost", lock, is_revoked)
    job.wait_for_output("^passed", count=2)


def test_a_shrunken_job_does_not_wait_for_the_file_lock_of_an_evicted_node(job):
    freeze_the_holder(job, "holder_of_a_lock_is_lost_before_a_shrink", ATOMIC_MODE)
    job.wait_for_output("^passed", count=2)


def test_a_restarted_job_does_not_wait_for_the_file_lock_of_an_evicted_node(job):
    freeze_the_holder(job, "holder_of_a_lock_is_lost_before_a_restart", ATOMIC_MODE, flags=["--max-restarts", 1])
    job.wait_for_output("^passed", count=3)


def test_a_large_etype_lies_far_into_a_file(run_scenario):
    run_scenario("file_io", "large_etype", ranks=2, nodes=1)


def test_collective_writes_end_when_a_restart_has_cut_the_blocks_anew(job):
    job.start(program("file_io"), "writes_after_a_restart", ranks=8, nodes=4, flags=["--max-restarts", 1])
    job.wait_for_output("^waiting", count=8)
    (job.folder / "restarted").touch()
    job.kill_nodes(3)
    assert job.wait() == 0
    assert (job.folder / "data").read_bytes() == struct.pack("8i", *range(8)) * 3000


@pytest.mark.skipif(not HAS_ROOT or not shutil.which("bindfs"), reason="needs root and bindfs")
def test_no_rank_reads_old_bytes_from_its_nodes_cache(job):
    for name in ("server", "mount0", "mount1"):
        (job.folder / name).mkdir()
    (job.folder / "server" / "data").write_bytes(bytes(8000))
    # The mounts' servers end with their namespace of processes.
    mounted = ["unshare", "--pid", "--fork", "--mount-proc", "sh", "-ec",
               'for m in mount0 mount1; do bindfs -o attr_timeout=600 server $m; done; "$@"', "sh"]
    job.start(program("file_io"), "caching_mounts", ranks=2, nodes=2, under=mounted)
    assert job.wait() == 0 and len(job.records("passed")) == 2


@pytest.mark.parametrize("scenario", ["preallocates_over_anothers_data", "threads_append_at_once",
                                      "appends_while_rank_0_computes", "sees_the_file_grow_in_atomic_mode"])
def test_nodes_that_share_neither_sizes_nor_locks(job, scenario):
    server, folder = job.folder / "server", job.folder / "mount"
    server.mkdir()
    folder.mkdir()
    with Mount(server, folder) as first, Mount(server, folder) as second:
        job.plan("env", "--chdir", folder, program("file_io"), scenario, ranks=4, nodes=2)
        for node, mount in enumerate((first, second)):
            job.start_node(node, prefix=mount.enter(job.folder))
        assert job.wait() == 0 and len(job.records("passed")) == 4


@needs_images
def test_a_file_that_was_opened_on_its_server_stays_coherent_on_its_clients(job, new_job):
    server, folder = job.folder / "server", job.folder / "mount"
    server.mkdir()
    folder.mkdir()
    command = [program("open_file"), folder / "data"]
    options = {"ranks": 2, "nodes": 2, "flags": ["--protect", "--checkpoint-every", "1h", "--checkpoint-dir", "saved"]}
    with Mount(server, folder) as first, Mount(server, folder) as second:
        job.plan(*command, **options)
        for node in range(2):
            job.start_node(node, prefix=["unshare", "--mount", "sh", "-c", 'mount --bind server mount && exec "$@"', "sh"])
        job.wait_for_output("^waiting", count=2)
        tocsin(job, "checkpoint", "--stop")
        assert job.wait() == 85
        (job.folder / "go").touch()
        later = new_job()
        later.folder = job.folder
        later.plan(*command, **options)
        for node, mount in enumerate((first, second)):
            later.start_node(node, prefix=mount.enter(job.folder))
        assert later.wait() == 0 and later.records("used") == [{"stale": 0}] * 2
    assert (server / "data").read_bytes()[3 * 8192:] == b"x" * 800


@pytest.mark.skipif(not HAS_ROOT, reason="mounting needs root")
def test_a_closed_file_survives_a_power_cut(job, tmp_path):
    with PoweredDisk(tmp_path / "disk") as disk:
        job.start("env", "--chdir", disk.folder, program("file_io"), "closes_without_a_sync", ranks=2, nodes=2,
                  under=disk.enter(job.folder))
        assert job.wait() == 0
        disk.cut_power()
        assert (disk.view / "data").read_text() == "a" * 5000 + "b" * 5000


def test_fortran_writes_external32(job):
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/writes_a_file.f90", "-o", "writer"], cwd=job.folder, check=True)
    job.start("./writer", ranks=4, nodes=2)
    assert job.wait() == 0
    assert (job.folder / "data").read_bytes() == struct.pack(">4i", 0, 1, 2, 3)


def test_a_late_close_after_a_death_does_not_delete_a_new_file_of_that_name(run_scenario):
    job = run_scenario("reused_file_names", "closes_late", ranks=3, nodes=2, deaths=1)
    assert (job.folder / "state").read_text() == "b"
