"""A host that has taken over another's ranks saves their outputs with its own, and they part again when the job resumes."""

import pytest
from protecting import kill_nodes, kill_rank, needs_images
from test_protect_resuming import ON_DISK, STEPS, go_on, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401

pytestmark = [needs_images, needs_root]


def start(job, *steps, flags=()):
    """Each host has a lasting disk of its own at `own`."""
    job.plan(STEPS, *steps, ranks=3, nodes=3, flags=[*ON_DISK, *flags])
    for node in range(3):
        mounting = f'mkdir -p own disk{node} && mount --bind disk{node} own && exec "$@"'
        job.start_node(node, prefix=["unshare", "--mount", "sh", "-c", mounting, "host"])
    return job


def save_without_a_host(job, goes_back_again=False):
    save_at(job, "a")
    kill_nodes(job, 1)
    go_on(job, "a", to="b")
    if goes_back_again:
        save_at(job, "b")
        kill_rank(job, 2)
    stop_at(job, "b")


@pytest.mark.parametrize("goes_back_again", [False, True], ids=["once", "twice"])
@pytest.mark.parametrize("is_begun_late", [False, True], ids=["before the loss", "after it"])
def test_each_rank_goes_on_with_the_files_on_its_own_hosts_disk(next_run, is_begun_late, goes_back_again):
    begin = "0>own/log", "0=one", "0:echo one > own/dump", "2>own/log", "2=one"
    steps = *(("@a", *begin) if is_begun_late else (*begin, "@a")), "1>shared", "1=one", "@b", \
        "0=two", "0:echo two >> own/dump", "1=two", "2=two"
    save_without_a_host(start(next_run(), *steps), goes_back_again)
    job = start(next_run(), *steps)
    assert job.wait() == 0
    for name in "disk0/log", "disk0/dump", "disk2/log", "shared":
        assert (job.folder / name).read_text() == "one\ntwo\n"


@pytest.mark.parametrize("goes_back_again", [False, True], ids=["once", "twice"])
@pytest.mark.parametrize("use", ["1>own/log", "1:echo one >> own/log"], ids=["open", "closed"])
def test_a_rank_does_not_go_home_without_what_it_has_written_on_the_other_host(next_run, use, goes_back_again):
    steps = "@a", "0:echo one >> own/log", use, "0:echo one >> own/log", "2:echo one >> own/log", "@b", "1:echo two >> own/log"
    sharing = ["--same-files", "own/log"]
    save_without_a_host(start(next_run(), *steps, flags=sharing), goes_back_again)
    refused = start(next_run(), *steps, flags=sharing)
    assert refused.wait() == 1 and f"{refused.folder}/own/log has gone" in refused.stderr


@pytest.mark.parametrize("rank", [0, 1, 2])
def test_a_change_to_any_ranks_open_output_is_still_noticed(next_run, rank):
    steps = "@a", f"{rank}>log", f"{rank}=one", "@b"
    job = start(next_run(), *steps)
    save_without_a_host(job)
    (job.folder / "log").write_text("eno\n")
    refused = start(next_run(), *steps)
    assert refused.wait() == 1 and f"{refused.folder}/log has been changed" in refused.stderr


def test_one_node_may_append_to_an_output_that_another_has_linked(next_run):
    steps = "0:echo one >out; ln out latest", "@a", "1:echo two >>out", "@b", "0:cat latest >result"
    job = start(next_run(), *steps)
    save_at(job, "a")
    go_on(job, "a", to="b")
    stop_at(job, "b")
    (job.folder / "b").touch()
    assert start(next_run(), *steps).wait() == 0 and (job.folder / "result").read_text() == "one\ntwo\n"
