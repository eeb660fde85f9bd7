"""The names that the libraries export."""

import re
import subprocess

import pytest
from harness import BUILD


def functions_of(library):
    listed = subprocess.run(["nm", "-D", "--defined-only", library], capture_output=True, text=True, check=True).stdout
    return set(re.findall(r" [TW] (\w+)", listed))


@pytest.mark.parametrize("front_end", ["libmpi.so.40", "libmpi_abi.so.1"])
def test_a_front_end_hides_every_call_of_the_core(front_end):
    calls = {name for name in functions_of(BUILD / "lib/libmpi.so.12") if name.startswith(("MPI_", "PMPI_"))}
    assert len(calls) > 1000 and not calls - functions_of(BUILD / "lib" / front_end)
