"""What was written before a cut is on disk after the sync, whatever has become of its name."""

import pytest
from harness.power import PoweredDisk
from nodes import Cluster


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
