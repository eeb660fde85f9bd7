"""A resume that goes on says what has come and gone while the job was stopped."""

import subprocess

import pytest
from protecting import needs_images
from test_protect_resuming import ON_DISK, STEPS, go_on, next_run, save_at, stop_at  # noqa: F401

pytestmark = needs_images

GONE, CHANGED, NEW = "outputs of this run that have gone", "outputs of this run that have been changed", "new in folders that the run has listed"


@pytest.fixture
def start(next_run):  # noqa: F811
    (next_run().folder / "case").mkdir()
    return lambda *steps: next_run().start(STEPS, *steps, ranks=2, nodes=2, flags=ON_DISK)


def shell(job, script):
    subprocess.run(["sh", "-ec", script], cwd=job.folder / "case", check=True)


def notices(job, subject):
    """Those of a job that succeeds, each from its count on, and with paths that start in `case`."""
    assert job.wait() == 0
    lines = job.stderr.replace(f"{job.folder}/case/", "").splitlines()
    return [line.partition(subject)[2].strip() for line in lines if subject in line]


@pytest.mark.parametrize("meanwhile, gone, changed", [
    ("true", [], []),
    ("rm day0 day1", ["(2): day0, day1"], []),
    ("rm -r times", [f"(30): {', '.join(f'times/{time}' for time in range(10, 30))} and 10 more"], []),
    ("rm day1; echo other > day0", ["(1): day1"], ["(1): day0"]),
    ("cp day0 copy; mv copy day0", [], []),
], ids=["nothing", "of-two-nodes", "many", "rewritten", "copied"])
def test_it_counts_and_names_the_outputs_that_are_not_as_they_were_left(start, meanwhile, gone, changed):
    steps = ("0:cd case; echo 0 > day0; echo 1 > scratch; mkdir times; for time in $(seq 10 39); do echo 1 > times/$time; done",
             "1:cd case; echo 1 > day1; rm scratch", "@a")
    stop_at(job := start(*steps), "a")
    shell(job, meanwhile)
    job = start(*steps)
    assert (notices(job, GONE), notices(job, CHANGED)) == (gone, changed)


def test_so_does_the_next_resume(start):
    steps = "0:echo 0 > case/day0", "@a", "0:echo 1 > case/day1", "@b"
    stop_at(job := start(*steps), "a")
    shell(job, "rm day0")
    stop_at(job := start(*steps), "b")
    shell(job, "rm day1")
    assert notices(start(*steps), GONE) == ["(2): day0, day1"]


@pytest.mark.parametrize("added, new", [("true", []), ("echo 3 > c.nc", ["(1): c.nc"]), ("echo 3 > c.grib; mkdir more", ["(2): c.grib, more"])])
def test_it_names_the_new_entries_of_a_listed_folder_that_look_like_no_input(start, next_run, added, new):  # noqa: F811
    steps = "0:cd case; cat *.nc > read.0", "1:cd case; cat *.nc > read.1; mkdir made", "@a"
    shell(next_run(), "echo 1 > a.nc")
    stop_at(job := start(*steps), "a")
    shell(job, added)
    assert notices(start(*steps), NEW) == new


def test_so_it_does_if_the_job_has_listed_the_folder_on_both_sides_of_a_checkpoint(start, next_run):  # noqa: F811
    steps = "1:ls case", "@a", "1:cat case/*.nc > read", "@b"
    shell(next_run(), "echo 1 > a.nc")
    save_at(job := start(*steps), "a")
    shell(job, "echo 2 > b.nc")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    shell(job, "echo 3 > c.nc")
    assert notices(start(*steps), NEW) == ["(1): c.nc"]
