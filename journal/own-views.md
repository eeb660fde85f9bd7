# What a moved rank sees of a host's own disk

**Problem.** Only a guest's opens and changes were checked. Its `stat` and its listings showed the new host's files, and the host's own ranks saw the guest's.
A program that sums the parts in `$TMPDIR` got a wrong sum once two nodes shared a host. A file that was staged only on the lost host was simply missing.
And a link that every host had was refused, since nothing proved it to be the same.

| Option | Verdict |
|---|---|
| A mount namespace for each logical node | Not built. Many sites forbid user namespaces |
| End the job at any look at another node's entry | Not built. Every `ls $TMPDIR` would end a job that has no spare |
| Hide other nodes' entries | Chosen. The tracer already knew the owner of each, and already edited listings |
| Hide what was staged only on the new host | Taken out once, since it [hid an input](bugs/listing-hides-input-staged-after-the-start.md) that had come after the survey. It is back, [by the time of arrival](#one-rule) |
| Trust a link if the live hosts agree on it | Not built. The lost host may be the only one that differs, as a master's does |
| Each host notes the names that were staged on it | Chosen. The note is in each checkpoint, and beside the undo records for a rollback to the start |

Hiding has consequences. `mkdir` of a hidden folder must succeed, and so must `rmdir` of one that holds only hidden entries, so the tracer answers those itself.
A hidden link stays visible to `stat`, or `ln -sf` would be told both that the name is taken and that it is free. Two files still cannot have one name.

## One rule

**Problem.** Version 0.3.1 let a call get a wrong answer, and ended the job at the next checkpoint unless the rank had replaced or removed that name by then.
Around that grew excuses: for the process that had listed a folder, for empty files, for samples of a crowded folder, for cleaned scratch. Each was a hole, and the README had eight wrong answers from them.
Three attempts to close one had each broken an ordinary job, because they told the truth to `stat` and could not keep it up for the next call.

**Rule.** Each call of a guest gets its first host's answer, or ends the job at once. Nothing is forgiven later. A name there is noted, absent or unknown, and a limit only ever gives unknown.

| To keep the truth up | Chosen | Rejected |
|---|---|---|
| `test -f cache \|\| make cache`, and then a read | The survey holds small files' bytes, and the file is made again when it is named | To say that it is absent: `test -f input \|\| use_defaults` makes the same calls |
| `rm -rf work; cp -r template work`, where the new host has an old `work` | Its entries are hidden like another node's. A file whose name is needed gets a link in the hidden folder, and a recorded removal | To remove it outright: it may be an earlier job's result |
| A file that came after the start | Each checkpoint surveys again, so only what is older than that is hidden. Of newer ones from before this run, two other hosts' surveys decide | To hide all: a late input went missing. To refuse all: any other job of the user on the new host would end a resumed `ls /tmp` |
| A call that makes a name below a folder which only the first host had | Every path of every call is walked first | Only look-ups were, so `echo > in/log` failed unnoticed |
| HDF5's open for update, just before it replaces a file | The file is made with a hole. The thread's next change must replace it, and [nobody may have read or mapped it](bugs/moved-rank-maps-a-hole.md) | `ENOENT`: a program that then starts afresh makes the same calls. The time of access: scratch disks are mounted with `noatime` |
| A crowded folder | 16,384 entries, then a 42-bit hash of each name | 16 samples. One hash of all names: it proves no name absent, so each `cp` into a crowded `/tmp` would end the job |
| What the guest has removed | The entry stays in the list, marked as removed | A second list that followed the calls. It lost a file that was rewritten first, and all folders |
| Hosts that share no hidden folder | Each has a summary of a few KiB, [which is flooded if its ranks move](growth-with-the-job.md). A host that has told nothing has other disks | To flood the survey: a node's memory would grow with the job. To take unknown disks for one's own: a rank read another's part |

**What cannot be had.** If a large file has gone with its host, a rank that reads it only if it is there must end the job. Either answer to its test is wrong for some program with the same calls.

**Wrong guesses.** The generated test (`test_protect_generated_staging.py`) failed for 7 of its first 60 seeds, all on the host's *own* ranks: they saw a staged folder that a restore had made for a guest's files.
Such a folder now becomes the node's at each checkpoint. Two seeds then still failed, where two guests shared it. The next 90 passed.

## Cost

Median of nine `tocsin checkpoint` commands, in ms, for three hosts of which one has that many files on a tmpfs. The machine was fully loaded, and the command's time comes in steps of about 50 ms.

| Staged files | 0 | 4,000 | 16,000 | 100,000 |
|---|--:|--:|--:|--:|
| 0.3.1 | 112 | 111 | 115 | 114 |
| With a survey in each checkpoint | 114 | 114 | 268 | 216 |

A guest's `stat` of a missing local name took 69 to 138 µs in those runs, against 30 to 79.

After a move, every look-up on the new host stops for the tracer. Before, that was spared if the node was alone there, and the staged files were equal.
A checkpoint holds about 80 bytes for each staged entry, 6 for each hash, and up to 256 KiB of small files.
