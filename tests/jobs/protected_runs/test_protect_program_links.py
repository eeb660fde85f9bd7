"""A resume is refused if its command now leads to other code than the run has loaded."""

import os

import pytest
from protecting import needs_images
from test_protect_given_inputs import MPIEXEC, STEPS, stop_at_gate
from test_protect_lost_runs import shell
from harness import program

pytestmark = needs_images


@pytest.mark.parametrize("words", [
    ["./model", "@a"], ["current/model", "@a"], ["nice", "./model", "@a"], ["sh", "-c", "cd current/..; ./mod''el @a"]], ids=" ".join)
def test_a_link_to_the_program_has_to_lead_to_it_or_to_a_copy(job, words):
    shell(job, f"mkdir old copy new; cp {STEPS} old/model; cp old/model copy; cp {program('reads_numbers')} new/model")
    shell(job, "ln -s old current; ln -s current/model model")
    stop_at_gate(job, *MPIEXEC, *words)
    shell(job, "touch a; ln -sfn new current")
    assert job.wait_for_exit(job.launch(*MPIEXEC, *words)) == 1 and "new/model" in job.stderr
    shell(job, "ln -sfn copy current")
    assert job.wait_for_exit(job.launch(*MPIEXEC, *words)) == 0


def test_so_has_a_link_to_a_library(job):
    shell(job, "for n in 1 2; do echo int edition = $n\\; | cc -shared -fPIC -xc -o $n.so -; done; ln -s 1.so physics.so")
    script = "import ctypes, subprocess, sys; ctypes.CDLL('./physics.so'); subprocess.run(sys.argv[1:], check=True)"
    command = [*MPIEXEC, "/usr/bin/python3", "-c", script, STEPS, "@a"]
    stop_at_gate(job, *command)
    shell(job, "touch a; ln -sf 2.so physics.so")
    assert job.wait_for_exit(job.launch(*command)) == 1 and "2.so" in job.stderr
    shell(job, "ln -sf 1.so physics.so")
    assert job.wait_for_exit(job.launch(*command)) == 0


@pytest.mark.parametrize("wrapper", [[], ["nice"]], ids=["alone", "wrapped"])
def test_a_bare_name_has_to_be_found_where_it_was(job, wrapper):
    shell(job, f"mkdir old new; cp {STEPS} old/model")
    command = [*MPIEXEC, "-x", f"PATH={job.folder}/new:{job.folder}/old:{os.environ['PATH']}", *wrapper, "model", "@a"]
    stop_at_gate(job, *command)
    shell(job, f"touch a; cp {program('reads_numbers')} new/model")
    assert job.wait_for_exit(job.launch(*command)) == 1 and "found another model" in job.stderr
