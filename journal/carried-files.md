# Carrying what a node has written on its host's own disk

**Problem.** Many programs keep a scratch file in `$TMPDIR`. One such file made its host's loss end the job, refused its drain, and refused a resume after the scheduler had emptied `/tmp`.

The verdicts on the rejected designs come from reading, but for the notes, which were built first.

| Question | Chosen | Rejected |
|---|---|---|
| Where the bytes go | Into a shard for each logical node, which the tracer fills | The shared file system: every checkpoint would load the server that the scratch file was meant to spare. The node's notes: those pass through the agent's one thread, and every host fetches them at a resume and before a drain, so they were limited to 128 MiB a host and 4 GiB a job |
| How much | Up to the size of the host's images, or 1 GiB if that is more, and only if the store has room | No limit: a code that works out of core on a local disk of terabytes would get no checkpoint at all, where now it gets ones that outlast all but its host's loss |
| When they are read | At the cut, in the pause | Afterwards, which needs the undo records to see the file as it was |
| Which disks | Those that differ from every other host's, by the lists of mounts in the home journal | Any local disk: on one machine that would carry all outputs. And two nodes of one host may share a file, which a copy would part unseen |
| When an entry is made again | If it is missing, or the disk's copy is [not the checkpoint's](#what-a-restore-leaves-on-a-disk) | Only if the disk's journal lacks the old writer's signature, as at first: the journal outlasts a cleaned `$TMPDIR`. If the mounts differ: an emptied `/tmp` is the same mount |
| Under the undo log? | No. It is written beside its place and renamed, and an undo to an older version leaves that path to the restore | With records, a second rollback would remove it just before making it again |
| A name that is taken | Another host is tried, or the drain is refused | Giving the guest another path needs every path rewritten, or user namespaces |

**Cost.** Each checkpoint reads and stores those files whole, in the pause, beside the ranks' images. A node with no such files still has its shard, of one byte, since the number of shards is fixed before the cut.
Every rollback fetches the shard, since what is missing shows only after the undo. Beyond the limit the old checks still name the file, so they could not be deleted.

## What a restore leaves on a disk

**Problem.** Release 0.3.0 guessed who had left a file from four sources: the journal's signatures, the tracer's memory of departed nodes, a list for later runs, and a count of seats.
Files and folders had separate code. Each guess failed once a host outlived its tracer, which gave three losses, ten wrong answers and three holes for other users.

**Rule.** After every restore, the job's entries on a host's own disk are those that the checkpoint lists for the nodes that run there. It has three parts:
one list of all kinds of entry for each logical node, a ledger on each disk (`journal/ledger.hpp`), and one comparison of the two (`recording/reconciler.hpp`), whose checks also precede a drain.

These verdicts come from reading, but for the first row's, which was a trial of 40 lines.

| Question | Chosen | Rejected |
|---|---|---|
| What a note names | The path and the logical node | Only the path. It passed 14 cases and broke 4 of 64 tests: two tracers on one disk removed each other's files |
| Its form | A symbolic link for each entry | A log. A crash keeps the new name and loses the log's last pages, unless each name costs a sync |
| Where it lies | On that disk | In the checkpoint, which cannot know what a lost host made afterwards |
| A lost host's last changes | Remove what the ledger lists | Undo its old logs: without `--checkpoint-dir` they are not synced, and a newcomer does not know to which version the job went back. So a staged file that it had changed is guarded, and not mended |
| Proof that an entry is still the job's | It was neither born nor changed between its node's leaving and the undo, and no checkpoint shows that the node had given it up | Its inode. That needs a second note after each call, and an undo gives files new ones |
| An entry that a restore finds in place | The note has its checksum, and the entry stays if that still holds | To adopt it. The guest then took the heir's input or link away |
| A restore's own changes | The note has the version, and an undo to an older one skips the path | Undo records, whose bytes would have no hashes and so be kept as somebody else's |
| Two hosts' links of one name | Each node remembers the text, which is checked when it follows the link | One owner, as for files. That refuses jobs whose hosts all link to one input |

A first draft skipped the undo for any disk that had only the job's folders left. A spare, which reads no records, would then have dropped a file that the job had removed since the checkpoint.
Now the checkpoint has to show that it carries what has gone.

**Cost.** One `symlink`, and later one `unlink`, for each name that the job makes on a local disk other than its working folder's, and an inode for each while it lasts. `NodeNotes` has format 5.

## What a restore does with a host's entries

After each restore, the job's entries on such a disk are those that the checkpoint lists for the ranks that now run there.

| If | Then |
|---|---|
| A scheduler has cleaned `$TMPDIR`, or a reboot has emptied the disk | The missing entries are made again |
| A host comes back with its old disk, or ranks move off a host that stays | What the job had left there is removed. A file that somebody has edited since, or that was there before the job, is moved into the hidden folder, and named |
| Ranks move off a host that already had an entry just like one of theirs | It stays, if its contents are still the same |
| A file that was there before the job has changes of ranks that have since run elsewhere, and no checkpoint has it | It stays, and the job ends if it opens that file to go on with it |
| The new host has no room, or has something else under a name, or another user's folder or link on the way | Another host is tried. A drain is refused if none will do |
