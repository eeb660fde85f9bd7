"""A restored process gets the files and folders that it held, and never others that have taken their names."""

import pytest
from harness import program
from protecting import kill_nodes, kill_rank, needs_images, tocsin

pytestmark = needs_images

STEPS = program("file_steps")
FLAGS = ["--protect", "--checkpoint-every", "1h"]
NOTES = "notes of my own\n"


def start_and_save(job, *command, nodes=1):
    job.start(*command, ranks=nodes, nodes=nodes, flags=FLAGS)
    job.wait_for_output("^at ")
    assert tocsin(job, "checkpoint").returncode == 0


def await_restore(job, count):
    job.wait_until(lambda: sum(event["state"] == "restored" for event in job.events("checkpoint")) >= count, "a restore")


@pytest.mark.parametrize("has_successor", [True, False], ids=["replaced", "only moved"])
@pytest.mark.parametrize("opening", [">", "+"], ids=["writing", "appending"])
def test_a_rank_goes_on_in_an_output_that_has_been_moved_aside(job, opening, has_successor):
    start_and_save(job, STEPS, f"2{opening}out", "2=one", "@go", "2=two", nodes=3)
    (job.folder / "out").rename(job.folder / "first")
    if has_successor:
        (job.folder / "out").write_text(NOTES)
    kill_rank(job, 0)
    await_restore(job, 1)
    kill_nodes(job, 2)
    (job.folder / "go").touch()
    assert job.wait() == 0 and (job.folder / "first").read_text() == "one\ntwo\n"
    assert [path.read_text() for path in job.folder.glob("out")] == [NOTES] * has_successor


def test_an_output_that_an_editor_has_replaced_ends_the_job(job):
    start_and_save(job, STEPS, "0>out", "0=one", "@go", "0=two")
    (job.folder / "draft").write_text(NOTES)
    (job.folder / "draft").rename(job.folder / "out")
    kill_rank(job, 0)
    (job.folder / "go").touch()
    assert job.wait() == 1 and f"somebody else has replaced {job.folder}/out" in job.stderr
    assert (job.folder / "out").read_text() == NOTES


@pytest.mark.parametrize("fate", ["moved", "removed"])
def test_a_rank_never_works_in_another_folder_of_the_same_name(job, fate):
    case = job.folder / "case"
    case.mkdir()
    start_and_save(job, "env", "-C", "case", STEPS, f"@{job.folder}/go", "0:echo first >result")
    case.rename(job.folder / "old") if fate == "moved" else case.rmdir()
    case.mkdir()
    (case / "result").write_text(NOTES)
    kill_rank(job, 0)
    (job.folder / "go").touch()
    if fate == "moved":
        assert job.wait() == 0 and (job.folder / "old/result").read_text() == "first\n"
    else:
        assert job.wait() == 1 and f"somebody else has replaced {case}" in job.stderr
    assert (case / "result").read_text() == NOTES
