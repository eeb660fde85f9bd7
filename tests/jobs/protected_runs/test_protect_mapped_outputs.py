"""A resume knows the job's own stores through a mapping."""

from gating import checkpoint_at, model, open_gate
from protecting import needs_images
from test_protect_resuming import ON_DISK, SAVED
from test_protect_resuming import next_run  # noqa: F401

pytestmark = needs_images


def test_stores_count_though_the_mapping_has_gone_by_the_checkpoint(next_run):
    job = next_run()
    command = model(job.folder, """
with open("total", "w+") as file:
    file.write("1"), file.flush()
    with mmap.mmap(file.fileno(), 0) as total:
        gate()
        total[0] += 1
gate()
assert open("total").read() == "2"
""")
    job.start(*command, flags=[*ON_DISK, "--protect-ignore", "gates"])
    checkpoint_at(job, 1)
    open_gate(job, 1)
    checkpoint_at(job, 2, "--stop")
    assert job.wait() == SAVED
    open_gate(job, 2)
    job = next_run()
    job.start(*command, flags=[*ON_DISK, "--protect-ignore", "gates"])
    assert job.wait() == 0 and "resuming" in job.stderr
