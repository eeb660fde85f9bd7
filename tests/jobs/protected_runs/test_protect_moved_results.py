"""A file that has left a host's own disk is not missed there."""

from protecting import kill_nodes, needs_images
from test_protect_resuming import ON_DISK, needs_root, save_at, stop_at
from test_protect_resuming import next_run  # noqa: F401
from test_protect_returning_hosts import disks  # noqa: F401
from test_protect_returning_hosts import result_after, start

pytestmark = [needs_images, needs_root]


def test_a_host_may_be_lost_after_a_move_to_the_shared_folder(next_run, disks):
    job = start(next_run(), disks[:3], "2:echo one > own/part; mv own/part result", "@a", "2:echo two >> result")
    save_at(job, "a")
    kill_nodes(job, 2)
    assert result_after(job, "a") == ["one", "two"]


def test_hosts_that_have_swapped_their_ranks_may_list_their_disks(next_run, disks):
    steps = ["0:echo one > own/first", "1:echo two > own/second", "@a", "0:ls own > result"]
    hosts = [[*disk, "env", f"TMPDIR={next_run().folder}/own"] for disk in disks[:2]]
    stop_at(start(next_run(), hosts, *steps, flags=ON_DISK), "a")
    assert result_after(start(next_run(), hosts[::-1], *steps, flags=ON_DISK)) == ["first"]
