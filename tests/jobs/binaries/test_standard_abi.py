"""Programs that were built for MPI 5's standard ABI."""

import subprocess

import pytest
from harness import tool
from harness.job import ROOT


@pytest.mark.parametrize("name, ranks, scenarios", [
    ("mpi4_calls", 5, ["large_forms", "persistent_collectives", "partitions", "small_additions", "ports_and_names",
                       "revoke_ends_waits", "only_sessions"]),
    ("file_io", 5, ["random_views", "shared_pointer", "errors"]),
    ("requests", 2, ["cancel", "persistent", "probes", "some_and_any", "replace", "generalized"]),
])
def test_our_own_programs_pass_on_the_standard_abi(run, tmp_path, name, ranks, scenarios):
    subprocess.run([tool("mpicxx_abi"), "-std=c++20", ROOT / f"tests/programs/{name}.cpp", "-o", tmp_path / name], check=True)
    assert b"libmpi_abi.so.1" in (tmp_path / name).read_bytes()
    for scenario in scenarios:
        job = run(tmp_path / name, scenario, *[1] * (name != "mpi4_calls"), ranks=ranks, nodes=2)
        assert (job.status, len(job.records("passed"))) == (0, ranks)
