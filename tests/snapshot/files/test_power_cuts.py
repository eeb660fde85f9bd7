"""What was written before a cut is on disk after the sync, whatever has become of its name."""

import pytest
from harness.power import PoweredDisk
from nodes import Cluster, preloading


@pytest.mark.parametrize("before_cut, before_sync", [
    ("mv new out; mkdir new", ":"),
    ("! rmdir new/data; mv new out", ":"),
    (":", "mv new/data new/other"),
    (":", "mv new out; mkdir new; : > new/data"),
])
def test_a_file_that_has_been_renamed_is_synced(new_node, tmp_path, before_cut, before_sync):
    with PoweredDisk(tmp_path / "disk") as disk:
        def start(job):
            return Cluster([new_node(disk.folder, 0, job=job, durable=True, enter=disk.enter(disk.folder))])

        first = start(1)
        first[0].shell(f"mkdir new; seq 10000 > new/data; {before_cut}")
        first.all("cut", version=1)
        first[0].shell(before_sync)
        first.all("sync")
        disk.cut_power(first[0].pids())
        first[0].kill()

        second = start(2)
        second.roll_back(1)
        (data,) = disk.view.glob("[no]*/data")
        assert data.read_text().split() == [str(number) for number in range(1, 10001)]


FLUSH_COUNTER = """#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) {
  int counts = syscall(SYS_open, "%s", 02101, 0600);
  if (write(counts, "s", 1) != 1 || close(counts) != 0) _exit(1);
  return syscall(SYS_fsync, file);
}"""


@pytest.mark.parametrize("options, count", [("", 600), ("-O ^has_journal", 1200)], ids=["with a journal", "without"])
def test_many_files_are_synced_at_once(new_node, tmp_path, options, count):
    syncs = tmp_path / "syncs"
    with PoweredDisk(tmp_path / "disk", options) as disk:
        enter = [*disk.enter(disk.folder), *preloading(FLUSH_COUNTER % syncs, tmp_path / "counter.so"), "IS_ONLY_HOST=1"]
        node = new_node(disk.folder, 0, durable=True, enter=enter)
        node.shell(f"mkdir new; for name in $(seq {count}); do echo $name > new/$name; done")
        node.request("cut", version=1)
        before = syncs.stat().st_size
        node.request("sync")
        assert syncs.stat().st_size - before < 10
        disk.cut_power(node.pids())
        node.kill()
        assert {path.name: path.read_text() for path in disk.view.glob("new/*")} == {str(n): f"{n}\n" for n in range(1, count + 1)}
