"""Where the tracer answers a call in the kernel's place, it refuses what the kernel would, with the same error."""

import errno
import os

import pytest


@pytest.fixture
def cluster(new_cluster):
    return new_cluster(enter=["setpriv", "--bounding-set", "-dac_override,-fowner"] if os.geteuid() == 0 else [])


@pytest.mark.parametrize("call, error", [
    ("os.rmdir('closed/file')", errno.EACCES),
    ("os.rename('open', 'closed/file')", errno.EACCES),
    ("os.rename('closed/folder', 'file')", errno.EACCES),
    ("os.rename('closed', 'closed/file')", errno.EINVAL),
])
def test_rights_are_checked_before_types(cluster, call, error):
    cluster[0].shell("mkdir -p open closed/folder; touch file closed/file; chmod 555 closed")
    assert cluster[0].worker()(call) == f"errno {error}"


@pytest.mark.parametrize("call", ["os.mkdir('closed/new')", "open('closed/new', 'w')", "os.rename('file', 'closed/new')"])
def test_a_refused_call_leaves_a_folder_hidden(cluster, call):
    cluster[0].shell("mkdir -m 555 closed; touch file")
    cluster.cut(1)
    cluster[0].shell("chmod 755 closed; mkdir closed/new")
    cluster.roll_back(1)
    assert cluster[0].worker()(call) == f"errno {errno.EACCES}"
    cluster[0].shell("test ! -e closed/new; mv closed moved; test ! -e moved/new; test $(stat -c %a moved) = 555")


@pytest.mark.parametrize("making, removal", [("mkdir", "rmdir entry"), ("touch", "rm -f entry 3<entry")])
def test_an_undo_is_not_refused_the_attributes_of_a_read_only_entry(cluster, folder, making, removal):
    cluster[0].shell(f"{making} entry")
    assert cluster[0].worker()("os.setxattr('entry', 'user.units', b'm'); os.chmod('entry', 0o555)") is None
    cluster.cut(1)
    cluster[0].shell(removal)
    cluster.roll_back(1)
    assert os.getxattr(folder / "entry", "user.units") == b"m" and (folder / "entry").stat().st_mode & 0o777 == 0o555
