"""A call gets its time before it runs, so a new file's first record may precede the last of the file whose inode it took."""

from harness.power import PoweredDisk
from harness.processes import has_open
from nodes import Cluster, preloading, tree, wait_until

# Once armed, the tracer waits after it has recorded a call, and before it lets that run.
WAITS_BEFORE_A_CALL = r"""
#include <dlfcn.h>
#include <unistd.h>
long ptrace(int request, int thread, void* address, void* data) {
  enum { to_the_calls_end = 24 };
  if (request == to_the_calls_end && unlink("GATES/armed") == 0) while (access("GATES/open", F_OK) != 0) usleep(1000);
  return ((long (*)(int, int, void*, void*))dlsym((void*)-1, "ptrace"))(request, thread, address, data);
}
"""


def test_two_names_of_a_new_file_are_one_file_though_another_node_has_just_freed_its_inode(new_node, tmp_path):
    waits = preloading(WAITS_BEFORE_A_CALL.replace("GATES", str(tmp_path)), tmp_path / "waits.so")
    with PoweredDisk(tmp_path / "disk") as disk:  # On a disk of its own, no other test can take the number.
        enter = disk.enter(disk.folder)
        cluster = Cluster([new_node(disk.folder, 0, enter=enter), new_node(disk.folder, 1, enter=[*enter, *waits])])
        before = tree(disk.view)
        remover, maker = (node.worker() for node in cluster.nodes)
        maker("open('first', 'w').close()")  # Its logs take their inodes now.
        inode = remover("open('scratch', 'x').close(); result = os.stat('scratch').st_ino")
        wait_until(lambda: not has_open(cluster[0].tracer, disk.view / "scratch"))

        (tmp_path / "armed").touch()
        maker.send("open('output', 'x').write('long'); result = os.stat('output').st_ino")
        wait_until(lambda: not (tmp_path / "armed").exists())
        remover("os.unlink('scratch')")
        (tmp_path / "open").touch()
        assert maker.receive() == inode

        maker("os.link('output', 'latest'); open('latest', 'a').write('er'); os.truncate('output', 1)")
        cluster.roll_back(0)
        assert tree(disk.view) == before and cluster.end_run() == {}
