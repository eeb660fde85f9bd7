"""A file without a name comes back from a rollback as it was."""

from gating import run_through_checkpoint_and_rollbacks
from protecting import needs_images

pytestmark = needs_images


def test_it_keeps_its_attributes_and_inherits_no_access_list(job):
    run_through_checkpoint_and_rollbacks(job, """
import struct
def access_list(user):
    entries = [(1, 4, -1), (2, 4, user), (4, 0, -1), (16, 4, -1), (32, 0, -1)]
    return struct.pack("I", 2) + b"".join(struct.pack("HHi", *entry) for entry in entries)
os.mkdir("results")
result, private = (os.open("results", os.O_TMPFILE | os.O_RDWR, 0o640) for _ in range(2))
for name, value in ("user.units", b"m"), ("user.empty", b""), ("system.posix_acl_access", access_list(1234)):
    os.setxattr(result, name, value)
os.setxattr("results", "system.posix_acl_default", access_list(4321))
def state(file):
    return {name: os.getxattr(file, name) for name in os.listxattr(file)}, os.fstat(file).st_mode
before = state(result), state(private)
for _ in range(3):
    gate()
    assert (state(result), state(private)) == before
""")


def test_it_can_be_given_a_name_only_if_it_has_never_had_one(job):
    run_through_checkpoint_and_rollbacks(job, """
def link(file, name):
    os.link(f"/proc/self/fd/{file}", name, src_dir_fd=file)
draft, removed = os.open(".", os.O_TMPFILE | os.O_RDWR), os.open("scratch", os.O_CREAT | os.O_RDWR)
os.unlink("scratch")
for _ in range(3):
    gate()
    assert fails(link, removed, "scratch")
link(draft, "result")
""")
