"""An NFS 3 client goes on taking a name for vacant, if another host has made it in the tick of the folder's last change."""

import contextlib

import pytest
from harness.shared_folder import Mount
from nodes import Cluster, Node, Refused, preloading, tree

# While ../stale exists, the tracer does not find `name`. A link that the server refuses clears that, as it does on NFS.
STALE_CLIENT = """
#define _GNU_SOURCE
#include <errno.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int is_name(const char* path) { return strlen(path) > 5 && strcmp(path + strlen(path) - 5, "/name") == 0; }
int statx(int at, const char* path, int flags, unsigned mask, struct statx* found) {
  if (is_name(path) && access("../stale", F_OK) == 0) return errno = ENOENT, -1;
  return syscall(SYS_statx, at, path, flags, mask, found);
}
int link(const char* from, const char* to) {
  if (is_name(to) && access(to, F_OK) == 0) return unlink("../stale"), errno = EEXIST, -1;
  return syscall(SYS_link, from, to);
}
"""


@pytest.fixture
def cluster(folder, tmp_path):
    """Node 0 has renamed an old file to `name`, and node 1 does not know."""
    disk = tmp_path / "server"
    disk.mkdir()
    (disk / "old").write_text("precious\n")
    (disk / "draft").write_text("draft\n")
    with contextlib.ExitStack() as stack:
        enters = [[*stack.enter_context(Mount(disk, folder, by_paths=True)).enter(folder), *preload]
                  for preload in ([], preloading(STALE_CLIENT, tmp_path / "stale.so"))]
        made = Cluster([stack.enter_context(contextlib.closing(Node(folder, host, enter=enter))) for host, enter in enumerate(enters)])
        for node in made.nodes:
            node.meet_other_hosts()
        made[0].shell("mv old name")
        made.disk = disk
        yield made


def run_stale(cluster, statements, stays_stale=False):
    worker = cluster[1].worker()
    stale = cluster.disk.parent / "stale"
    stale.mkdir() if stays_stale else stale.touch()
    assert worker(statements) is None
    stale.rmdir() if stays_stale else stale.unlink(missing_ok=True)


OPENS = [f"with open('name', '{mode}') as file: file.write('new')" for mode in "wa"]
RENAME = "os.rename('draft', 'name')"


@pytest.mark.parametrize("statements", [*OPENS, RENAME])
def test_what_it_does_to_that_name_is_undone(cluster, statements):
    cluster.cut(1)
    run_stale(cluster, statements)
    cluster.roll_back(1)
    assert (cluster.disk / "name").read_text() == "precious\n"


@pytest.mark.parametrize("arrival", ["mv name aside; mv other name", "rm name; ln other name; rm other", "mv other name"])
def test_so_it_is_if_the_file_has_come_after_this_node_has_listed_the_folder(cluster, arrival):
    cluster[0].shell("echo other > other; mv name gone")
    cluster.cut(1)
    before = tree(cluster.disk)
    cluster[1].shell("mv gone name; mv name kept")
    cluster[0].shell(f"touch name; {arrival}")
    run_stale(cluster, RENAME)
    cluster.roll_back(1)
    assert tree(cluster.disk) == before


def test_a_rollback_does_not_go_on_without_a_file_that_the_records_show_to_be_lost(cluster):
    run_stale(cluster, RENAME, stays_stale=True)
    with pytest.raises(Refused, match="/name"):
        cluster.roll_back(0)
