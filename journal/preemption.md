# Notice of preemption to many hosts at once

**Problem.** Hosts that got SIGTERM together first left one at a time, each with a checkpoint and a rollback. Version 0.3 gave them one checkpoint and one rollback, and had them leave in waves,
one from each parity set, with a rebuild after each. A rebuild was then under way at nearly all times, so [a notice that ran out lost the job](bugs/notice-that-ends-in-a-rebuild-loses-job.md).

| Option | Outcome |
|---|---|
| All leave after one checkpoint | Right only if a shared disk has that checkpoint, and then the ranks wait for a file server |
| Waves of one from each parity set | Version 0.3. Each wave lowers the redundancy, and a half of the hosts take five waves or more |
| **The store lays the version out on the hosts that stay, and then all leave** | Chosen. It had been put off as needing a second kind of view. It does not: a layout could already leave out a node without room, and heirs could already copy |
| The same, but the checkpoint's first layout is already that one | Not built. It saves one encoding. But no version is committed until the end, so a short notice loses more, and the checks before a move need a committed one |
| Roll back first, and hand over while the ranks run | Not built. It would save the ranks one encoding's wait. The hosts could leave only after the rollback, which may wait for a file server |

## The hand-over

The rule is in `protocol/checkpoints/hand_over.hpp`.

- **Each node asks for itself**, in its report. A node that changes its mind, or is lost, needs no message. A ticket tells a new request from a withdrawn one.
- **The root waits for the whole wave.** Otherwise the first leaver's shards would go to the second.
- **A layout that gives a leaver anything is not committed.** So a release stays true, whichever node is the root, and no votes need to be frozen.
- **A leaver names the heir of its images**: the host that will run their ranks. The first version scattered them, as after a crash, on the guess that this cost the same.
  But the restore then fetched them again, beside the next encoding. With ten hosts of twenty at 40 Mbit/s, that took 11 s.
- **A turn is begun again, once, for hosts whose signals came up to 8 s late.** Five signals 0.5 s apart had taken two hand-overs, the first of them to hosts that were next to go.
  To do that only before the hand-over began gained nothing, since an incremental checkpoint is over by the second signal.
- **A halt counts only for the turn that it was made for.** Some hosts of a second turn once took the first one's halt for theirs, and held the rollback up for the others, who waited 30 s for a checkpoint.
- **The rollback waits**, because a host that is about to leave does not finish the `freeze` phase.
- **Any objection dissolves the turn**, such as too little room for all the ranks. The hosts then take single turns, so as many leave as can.

The majority of the nodes is untouched: a clean leave never counted against it (`models/eviction.pml`).

The [majority of the disks](disk-majorities.md) does move. Three disks of eight may not supersede a flush, so after five hosts had left, the job could never have written another.
The leavers therefore take part in one last flush, with empty parts that are not counted. All eight disks tell of it, and two of the three suffice to resume it.
`tocsin-sim sweep notices` cuts the power after each wave, and resumes once from the disks that stay and once from the others.
One seed in 6,000 found an older flaw. A later job had the leavers' disks remove that flush as left over, but keep an older one as a fallback, and those disks alone then passed the fallback off as the newest.
A committed flush now stays for as long as an older one is kept, until the next is confirmed.

### Measured

Twenty hosts in network namespaces, with 8 MiB each and ports of 40 Mbit/s, so that one host's state takes 1.8 s to send. No folder, one run each, on three shared cores. No work was lost to any notice.

| Hosts with notice | 0.3.1: the last has left | 0.3.1: the job stood still | Now: all have left | Now: the job stood still |
|--:|--:|--:|--:|--:|
| 1 | 1.2 s | 5.6 s | 8.0 s | 9.4 s |
| 5 | 31 s | 54 s | 8.0 s | 9.5 s |
| 10 | 106 s | 141 s | 8.2 s | 9.1 s |
| 15 | 185 s | 221 s | 15.7 s | 17.3 s |

A single host pays for the rule: it now stays until the others have their new parity. Its crash stopped the job for 10.1 s, and 2.5 s of work were repeated.

## Stop or drain

A scheduler's time limit signals every host, and a spot pool some. SIGTERM to most was taken for the first, which [stranded a run on the disks that were about to go](bugs/notice-to-most-hosts-strands-run-on-their-disks.md).

| Option | Outcome |
|---|---|
| Stop only when every host has been signalled | Simplest. But SIGTERM to most nodes of a job with a shared folder is documented to stop it, and that loses nothing |
| Tell a shared folder by its file system's type | A local file system may be shared by containers, and each host may have its own export |
| **Try a stop, and call it off if the flush shows that the folder is not shared** | Chosen. It is not tried if an earlier flush has shown that. A folder that is full or stalled calls it off too |

A scheduler's signals may be seconds apart. Once most hosts have had one, they wait until none has come for 2 s, or 8 s in all, while their checkpoint is taken.
If the rest come later still, the first hosts have been drained, and the others save the job and stop. A stop takes a checkpoint of its own, even if the ranks are halted for a departure. Once, hosts that had yet to hear of the stop ended that halt, and the ranks ran four steps past what was saved.
A host whose drain was refused counts as signalled for ten minutes.

## Patience

A host that sees no progress leaves without a checkpoint after 30 s, and Slurm's margin was three times the newest checkpoint's time from parking to disk.
Both missed the time in which a program cannot be parked at all. They now go by the longest time that any checkpoint of the run took from its first try to its confirmation.
The patience is twice that, and 30 s is only its least value.
