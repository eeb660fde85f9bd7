# Suspicions about the store, its folders and resuming

## Shown, and fixed

| Suspected | Verdict |
|---|---|
| A resume without `undo` keeps what a lost run changed | A counter was updated twice. [Refused now](../bugs/missing-undo-folder-repeats-records.md) |
| After a backup, a file is first written one resume after it was opened | [Checked at that write now](../bugs/older-backup-repeats-appended-records.md) |
| Only 32 KiB of piped input is compared; a shorter input gives a wrong sum | [All that the checkpoint stands on is, and its length](../bugs/resume-mixes-piped-inputs.md) |
| A stale `.tocsin-finished` on a host's own disk | [It called a new run finished](../bugs/stale-finished-mark.md) |
| A second part first asks after a restart | [It got the first one's state](../bugs/claim-changes-hands-after-repair.md) |
| A rank fails to write or map its own shard | [It failed alone](../bugs/failed-shard-write-hangs.md). A failed mapping falls back on `pwrite` |
| Two restores in a row give different versions | [They did](../bugs/two-restores-give-two-versions.md) |
| Undo records guard a job that resumes on a stale disk | [Not those that it had never heard of](../bugs/stale-disk-misses-journal.md) |

## Shown, and still open in part

| Suspected | Verdict |
|---|---|
| A flush reaches a quota that `statvfs` does not show | [Mended under `--protect`](../bugs/flushes-of-several-nodes-fill-disk.md); a known issue otherwise |
| A job whose disks show that others are missing takes an older version | [Refused, unless only two are](../bugs/older-version-on-the-only-disks.md) |

## Cured earlier, or not a bug

| Suspected | Verdict |
|---|---|
| A second part first asks after a shrink | It gets the series, and the first is then refused, so the job meets the same `TOCSIN_ERR_USAGE` as without the fault. By their calls, the two are one part whose border has moved, which must work |
| A failed read of the spill folder kills the agent | It does, by SIGBUS, and nothing wrong is read. That is the loss of the one node whose disk has failed, which a confirmed version outlives |
| The last resort evicts the holders of a fresh version | [Fixed](../bugs/last-resort-loses-fresh-checkpoint.md) |
| `Settle` calls a whole version lost; nodes disagree on turning to the disk | [Fixed](../bugs/two-damaged-nodes-not-rebuilt.md): the root decides. `ADamagedShardBeyondRepairIsKnownToEveryNodeThatSettles` |
| `forget_before` removes records before it leaves its mark | It now makes and syncs the mark first |
| A fenced node deletes the next job's flushes; two jobs enter where `flock` is missing | [Fixed by leases](../folder-locks.md). `test_a_node_whose_lock_was_taken_touches_no_checkpoint`, `test_a_lease_holds_the_folder_where_flock_does_not_reach` |
| A file that is unlinked between the cut and the sync keeps a link that is not synced | [Fixed](../bugs/renamed-output-not-synced.md): its file system is synced |
| A later run opens a second journal on one file system | Hosts exchange their lists before the first undo, and `Journals::find_or_make` takes a listed journal on that disk before it makes one |
| Folders that the job makes under `--protect-ignore` are not synced before it is marked as finished | Each is, with its parent. `test_so_do_those_that_it_has_written_at_an_ignored_path` cuts the power after that |
| A rename is not undone if a folder has its old name | [Fixed](../bugs/rename-stays-in-place.md) |
| `tocsin checkpoint --stop` exits with 0 when it loses contact | [Fixed](../bugs/stop-on-full-disk-loses-job.md). `test_a_stop_that_loses_contact_does_not_claim_success` |
| Different bytes under one id | [Fixed](../bugs/different-bytes-under-one-id.md) |
| `make_copy` goes by path, and inherits an access list | [Fixed](../bugs/copy-inherits-access.md) |
| No fuzzer covers rosters, manifests or demands | `tests/fuzz/manifests.cpp` and `demands.cpp` do |
| A wait for the disk never ends if a shard cannot be rebuilt | The root fails that flush. `NobodyWaitsForTheFlushOfAVersionWithAShardThatCannotBeRebuilt` |
| A node's refusal of a version outlasts its shortage | True until the next version. Others take its share (`ANodeWithoutRoomForParityIsGoneRound`), or the error names the memory. No wait depends on that node |
| A spare's demand to stop dies with it, and leaves the ranks parked | [Ranks stay parked only if every host knew why](../departures.md) |
| `--protect` is silent about a flush that left out stalled disks | The root prints it. `test_a_flush_goes_round_one_full_disk_and_says_so` covers the same warning |
| A false "somebody else has changed" | Two causes were fixed: [a torn time](../bugs/torn-time-blames-somebody-else.md) and [a reused inode](../bugs/reused-inode-blames-somebody-else.md). The campaign that met it was not run again |
| Each node may read all undo logs to look for such a change | That costs only time in a rollback |

## Not tried

The store's memory under a real cgroup limit. It stays among [the suspected bugs](../../docs/suspected-bugs.md).
