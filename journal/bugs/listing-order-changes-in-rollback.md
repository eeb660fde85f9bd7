# A rollback changed the order of a folder's entries

**Showed.** Two ranks took `os.listdir(folder)[rank::2]` on tmpfs, one before a checkpoint and one after. The files were removed later, and a rollback brought them back. Some were then counted twice, and the job exited with 0.

**Found by.** A check of the promises.

**Cause.** tmpfs and Btrfs list entries by age, and XFS by their places in the folder. So a name that an undo makes again comes at another point. POSIX promises no order, but a folder that nobody touches keeps one.

**Tried.** The tracer sorted what each `getdents64` returned. That cured 8 files, but not 3,000, which take several calls. And with no fault, `seekdir` then gave some entries twice and others never, which is a worse bug. It was undone.

No call chooses an entry's place, so an undo could restore the order itself only by renaming files that the job never touched, under their other users.

**Fix.** Before a node first takes an old name out of a folder, it records the listing. The undo compares the oldest such record with what it has left, and keeps the old order in the journal
if they differ (`undo/folder_orders.hpp`). For those folders alone the tracer serves whole listings, with positions of its own (`tracing/ordered_listings.hpp`). Entries that are newer than the undo
keep the kernel's places. A job without faults sees the kernel's order, as before.

**Test.** `test_a_folder_lists_its_entries_in_one_order_through_rollbacks`, and `tests/snapshot/files/test_listing_order.py`. The latter also passed with 30 seeds each on tmpfs, Btrfs, XFS and overlayfs. NFS is untried.

**Cost.** Format: a new kind of record, and `orders` in a journal. A node that removes or renames an old name lists its folder, once between two checkpoints, and logs 10 bytes for each entry.
ext4 and Lustre are spared that, since they list by a hash of the name. After such a rollback, the tracer reads all of that folder whenever the job begins to list it, for the rest of the job.
That takes 0.5 µs an entry on tmpfs, so a job that reads only the first of 100,000 entries each time pays 50 ms for it, and not 0.7. To stop once the shuffled entries have gone would let nodes disagree if one came back.

**Left.** The order does not go back in a folder of over 400,000 entries, beyond a million in all, on a full disk, for the old `getdents`, or where an interrupted undo had dealt with the folder.
Nor does it on FUSE, SMB or any shared file system but NFS: hosts that number a file differently would be shown different orders at one time, which is worse.

Reproducers: listing-order-changes-in-rollback
