"""The tracer neither trusts an NFS client's cache nor fills it, and no write that the server refuses is lost."""

import types

from harness import HANG_LIMIT, program, tool
from protecting import await_rollback, needs_images, pid_of

pytestmark = needs_images

FLAGS = ["--protect", "--checkpoint-every", "1h", "--pause-tolerance", "25s", "--stall-timeout", "2m", "--outage-timeout", "5m"]
FOLDERS = ["/run/v3", "/run/v4"]
EXPORT = "for v in 3 4; do exportfs -o rw,sync,no_root_squash,no_subtree_check,fsid=$v 198.18.0.0/24:/disk/export/v$v; done"


def test_files_are_right_through_a_kill_a_full_server_and_a_missing_export(job, new_guests):
    """One job meets all of them, on NFS 3 and 4.2 at once, since guests take long to boot."""
    guests = new_guests(3).start_nfs()
    guests.run(0, "cd /disk/export; for v in v3 v4; do mkdir $v; mount -t tmpfs -o size=2m small $v; "
                  f"mkdir $v/parts $v/ignored; done; {EXPORT}")
    guests.run_on_each([1, 2], "mkdir /run/v3 /run/v4; mount -t nfs -o vers=3 g0:/disk/export/v3 /run/v3; "
                               "mount -t nfs -o vers=4.2 g0:/v4 /run/v4")
    clients = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(node + 1))
    job.start_nodes(program("client_caches"), *FOLDERS, ranks=2, nodes=2, network=clients,
                    flags=[*FLAGS, *(word for folder in FOLDERS for word in ("--protect-ignore", f"{folder}/ignored"))])

    def save():
        guests.run(1, f"{tool('tocsin')} checkpoint --timeout {HANG_LIMIT}s")

    job.wait_for_output("^at third")
    assert [record["size"] for record in job.records("part")] == [1000, 1000]
    save()
    (job.folder / "third").touch()
    job.wait_for_output("^at frame")
    await_rollback(job, lambda: guests.run(2, f"kill -9 {pid_of(job, 1)}"))
    job.wait_for_output("^at frame", count=2)
    save()

    guests.run(0, "for v in 3 4; do ! cat /dev/zero >/disk/export/v$v/filler; done")
    (job.folder / "frame").touch()
    # A rank that gets past the lost write has to come this way again. A slow one is held before that.
    job.wait_until(lambda: "at series" in job.stdout or "room on the disk" in job.stderr, "the write to the full server")
    passes = job.stdout.count("at series")
    guests.run(0, "rm /disk/export/v?/filler")
    job.wait_for_output("^at series", count=passes + 1)
    save()

    # The exports go while the record is in the client's cache. On a busy machine it may have left that already.
    guests.run(0, f"touch {job.folder}/series; until grep -qs 'at end' {job.folder}/out.*; do :; done; "
                  f"exportfs -u 198.18.0.0/24:/disk/export/v{{3,4}}; sleep 3; {EXPORT}")
    (job.folder / "end").touch()
    assert job.wait() == 0 and "kept" not in job.stderr
    for name, records in {"page": "ab", "turns": "abc", "ignored/frame": "a", "series": "a"}.items():
        assert guests.run(0, f"cat /disk/export/v?/{name}") == "".join(1000 * record for record in records) * 2, name


TEMPORARY_FILES = """
import itertools, mmap, os, sys
for folder, steps in itertools.product(sys.argv[1:], ["remove write", "remove write map", "write map remove", "write view remove"]):
    file = os.open(path := f"{folder}/{steps}", os.O_RDWR | os.O_CREAT)
    for step in steps.split():
        {"remove": lambda: os.unlink(path), "write": lambda: os.write(file, b"a"), "map": lambda: mmap.mmap(file, 1).write(b"b"),
         "view": lambda: mmap.mmap(file, 1, prot=mmap.PROT_READ)}[step]()
    os.close(file)
"""


def test_a_temporary_file_leaves_the_server_once_it_is_closed(job, new_guests):
    guests = new_guests(2).start_nfs()
    guests.run(0, "mkdir /disk/export/watched /disk/export/ignored")
    (job.folder / "use.py").write_text(TEMPORARY_FILES)
    client = types.SimpleNamespace(addresses=guests.addresses[1:], enter=lambda node: guests.enter(1))
    job.start_nodes(program("file_steps"), f"0:/usr/bin/python3 -S {job.folder}/use.py watched ignored", "@a", ranks=1, nodes=1,
                    network=client, flags=[*FLAGS, "--wdir", "/nfs3", "--protect-ignore", "ignored"])
    job.wait_for_output("^at a")
    guests.run(0, "cd /disk/export; for try in $(seq 200); do find watched ignored -type f | grep -q . && sleep 0.1; done; rmdir watched ignored")
