"""No flag of the command line is silently dropped."""

import os

import pytest
from harness import tool


@pytest.mark.parametrize("words, editions", [
    ("-x PATH={}/2 model", "2"), ("-genv PATH {}/2 -n 1 model : -n 1 model", "22"), ("-n 1 model : -n 1 -env PATH {}/2 -wdir 1 model", "12"),
    ("-x PATH={}/none model", "1")])
def test_a_program_is_looked_for_in_the_path_that_it_is_given(job, words, editions):
    for edition in "12":
        (job.folder / edition).mkdir()
        (job.folder / edition / "model").write_text(f"#!/bin/sh\necho {edition}\n")
        (job.folder / edition / "model").chmod(0o755)
    job.launch(tool("mpiexec"), *words.format(job.folder).split(), env={"PATH": f"{job.folder}/1:{os.environ['PATH']}"})
    assert job.wait() == 0 and sorted(job.stdout.split()) == list(editions)
