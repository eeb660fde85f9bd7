# Suspicions about images, the tracer and the undo

| Suspicion | Verdict |
|---|---|
| Inputs that differ only between the samples pass for copies | Shown, and [fixed](../bugs/namesake-passes-for-a-copy.md) |
| A rollback loses `PR_SET_PDEATHSIG` | Shown, and [fixed](../bugs/death-signal-lost-in-rollback.md) |
| An ignored signal cuts a `send` short | Shown, and [fixed](../bugs/ignored-signal-cuts-send.md). For a pipe it [had been](../bugs/checkpoint-stretches-timeouts.md) |
| A later worker has another processor name | Shown, and [fixed](../bugs/later-worker-has-another-processor-name.md) |
| No checkpoints once the wrapper has exited | Shown, and [fixed](../bugs/orphan-gets-no-checkpoints.md) |
| A shared mapping whose name is gone is refused | Shown, and [fixed](../bugs/mapping-with-another-name-is-refused.md) where the file has another. With none it is refused by design |
| "shares … (deleted)" after a node froze | Shown, and [fixed](../bugs/frozen-node-shares-unlinked-file.md). It needs the lost node's processes on the same machine |
| The flags of `chattr` are not restored | Shown, and [fixed](../bugs/chattr-flags-stay.md) |
| A checkpoint made a `copy_file_range` copy more | Follows from the code, and [fixed](../bugs/checkpoint-lengthens-copy.md) |
| A lower hard `ulimit -s` clamps a resume in silence | Shown. It is [now said](../bugs/lower-stack-limit-is-silent.md) |
| Removing a hard-linked twin of an output ends a rollback | Of 16 orders of link, removal and the job's change, two show it: the link is both made and removed after the job's last write. Only the ctime has moved, as after an edit whose time was put back. [A checksum now tells them apart](../bugs/idle-chmod-makes-checkpoint-useless.md), in files of up to 64 MiB |
| A fresh plugin with an older one's name ends a rollback | Shown, if a wrapper compiles it. [Open](../../tests/known_bugs/launching/wrappers-plugin-in-new-folder-ends-job). One that the rank compiles itself counts as generated, also after a restore. To count a wrapper's too would let through a rebuild that it has only copied |
| A provider's descriptors leak into background commands | Shown with `tcp` and `udp`. [Fixed](../bugs/helper-inherits-fabric-sockets.md) |
| Departed workers that wait for each other's files deadlock | [Cured](../bugs/departed-worker-holds-up-the-rest.md): while one is departing, `Checkpointer` holds the others for only 5 s of each minute |
| `forget_before` renames records away before it marks that | Cured: the mark comes first, and is synced ([the undo log](../undo-log.md#what-went-wrong)) |
| A file that is unlinked between the cut and the sync is not synced | Cured: `Unsynced::sync` syncs the whole file system of an inode that it does not find. A removal drops only inodes of the next version |
| A host's first write in a later run opens a second journal on one file system | Cured: `Journals::find_or_make` takes the journal that the hosts' merged lists name on that disk, and `Quiesce` spreads those lists first |
| A rename stays if its old name has become a folder | [Cured](../bugs/rename-stays-in-place.md) |
| Only `open` finds `/proc/<pid>` by the old pid | [Cured](../bugs/old-pid-names-another-process.md) |
| A waiting `setuid`, signals beyond 1,024, `mlock` and NUMA policies are lost. In `prog --version; prog` the first run gets the image | [Cured](../bugs/small-losses-in-a-restore.md) |
| A timer on `CLOCK_BOOTTIME` gets the wrong shift | [Cured](../bugs/thread-state-not-restored.md) |
| `make_copy` goes by path, and inherits a default ACL | [Cured](../bugs/copy-inherits-access.md). It creates with `O_EXCL`, and then uses only descriptors |
| A false "somebody else" in random file operations, and for a shared output | Two causes were [found](../bugs/reused-inode-blames-somebody-else.md) and [cured](../bugs/torn-time-blames-somebody-else.md), and the job's own `chattr` was a third. The campaigns were not run again |
| Equal names and device numbers skip the check for a namesake. A drain checks only 256 files | Both shown, and [fixed](../bugs/namesake-on-a-host-of-the-same-name.md) |
| A wrapper is made to load `libgcc_s`, or to load inside a signal's handler | Both shown, and [fixed](../bugs/saving-a-wrapper-harms-it.md) |
| The removal of a hard link is undone wrongly on FUSE | Not shown: 12 orders of link, write and removal went back rightly, on bindfs and on the caching file system of the tests |
| `sync_path` ignores a failed `open` | Shown with no descriptor left (`tests/snapshot/files/sync_test.cpp`). It now fails, or syncs the whole file system if it may not open the file |
| The times of folders do not go back | Shown, and [fixed](../bugs/restored-folder-looks-newest.md) |
