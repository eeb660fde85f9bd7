# A silent node's output needs room for a whole copy

**Showed.** A node fell silent while the job's file filled 60% of its disk. The rollback waited for room.

**Found by.** An earlier check (model-run).

**Cause.** The silent node may still write to the old inode, so the job has to go on in a copy.

**Fix, on a local disk.** The silent node runs on the same machine. If the copies would not fit, the undo kills it, as it does for a call by path, and cuts the files in place.

**Test.** `test_a_silent_node_on_a_local_disk_needs_no_room_for_a_copy` in `test_full_disks.py`. The reproducer held once on its tmpfs, and now runs on a file server.

**Still open** ([test](../../tests/known_bugs/files/silent-node-needs-room-for-whole-file)). On a file server nothing but another inode stops a client's late write: [these options were weighed](../harmless-calls.md#fencing-a-file-servers-client-without-a-copy).
By reading, a quota on a local disk still makes the rollback wait, since `statvfs` does not show it.

Reproducers: silent-node-needs-room-for-whole-file
