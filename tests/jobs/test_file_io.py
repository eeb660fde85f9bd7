"""MPI's file I/O, with and without faults."""

import struct
import subprocess

import pytest
from harness import program, tool
from harness.job import ROOT


@pytest.mark.parametrize("ranks, nodes", [(1, 1), (4, 1), (7, 3)])
def test_random_views_put_each_byte_in_its_place(run_scenario, ranks, nodes):
    run_scenario("file_io", "random_views", ranks, ranks=ranks, nodes=nodes)


@pytest.mark.parametrize("name", ["nonblocking_collectives_do_not_wait", "atomic_mode", "representations", "errors",
                                  "revoke_ends_a_collective"])
def test_scenario(run_scenario, name):
    run_scenario("file_io", name, ranks=5, nodes=2)


def test_the_shared_pointer_orders_writes_and_leaves_no_file(run):
    job = run(program("file_io"), "shared_pointer", ranks=5, nodes=2)
    assert job.status == 0 and not list(job.folder.glob(".tocsin-*"))


@pytest.mark.parametrize("victim", range(4))
def test_a_death_ends_a_collective_write_and_what_was_synced_stays(run, victim):
    job = run(program("file_io"), "death_while_writing", victim, victim, ranks=4, nodes=2)
    assert job.status == 0 and len(job.records("passed")) == 3


def test_fortran_writes_external32(job):
    subprocess.run([tool("mpifort"), ROOT / "tests/fortran/writes_a_file.f90", "-o", "writer"], cwd=job.folder, check=True)
    job.start("./writer", ranks=4, nodes=2)
    assert job.wait() == 0
    assert (job.folder / "data").read_bytes() == struct.pack(">4i", 0, 1, 2, 3)
