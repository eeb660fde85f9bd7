# The promises of 0.4.0, checked from outside

A model that wrote none of the code made this check, on commit **c4bba8ba**, unchanged. Later commits are not covered, among them changes to
`tocsin await`, to outputs that are taken away, and to a resumed run's clocks.

**In 136 jobs and 5,687 faults, no record showed a wrong message, sum, restore or file, or the loss of a confirmed checkpoint.**
Promises 14 and 27 are broken, and 19, 20 and 25 in one case each. Under the heaviest load, 15 of 350 evictions came later than promise 7 allows.

## Method

- **Hosts.** A job had 3 to 9 listed hosts and one unlisted, each in network and mount namespaces, with an ext4 disk of its own. 61 jobs had named racks.
  A host that is powered off falls silent, and its disk drops what was not synced. The shared working folder was on a local disk, and never lost power.
- **Jobs** ran as an ordinary user, with 3 to 12 ranks. `--stall-timeout` was 10 s, and in some jobs `--outage-timeout` was 30 s.
  37 had `--readmit` and a script in place of ssh, and the rest `--node-index`.
- **Load.** Up to 26 jobs ran at once on 8 cores, for 27 minutes. The machine has 32, and its load was 146 to over 300, mostly from other work.
- **The program** logs each message, sum, vote, confirmation and restore. It sends 8 bytes to 320 KB, by point-to-point calls, broadcasts and windows, on communicators that it keeps making anew.
  Under `--protect` it also appends, overwrites, renames and removes, in some jobs on its host's own disk too. Each run of a step writes a fresh random number into those files, so bytes of an undone step cannot pass for right ones.
- **Other programs** read, mapped, copied, locked, moved and removed closed outputs, 4,112 times. An archiver ran `tocsin await`, and noted the bytes of each file that it released.
- **The checker** computes what each record must be from the seed, and shares no code with Tocsin. A job that makes no step or no checkpoint for 75 s counts as hung.

| Jobs | No folder | Shared folder | A folder on each host |
|---|--:|--:|--:|
| `--protect`, with 2,330 of the faults | 22 | 27 | 14 |
| `recovery.h`, repair | 12 | 14 | 11 |
| `recovery.h`, shrink | 6 | 6 | 1 |
| `recovery.h` with `--max-restarts` | 1 | 6 | 4 |
| Revoke, agree, shrink and spawn | 12 | | |

The records hold 653,548 messages, 648,425 sums, 90,633 agreements, 3,084 shrinks, 14,814 restores, 1,592 rollbacks, 45,182 digests of state and 2,617 files.

## Faults

A signal counts only if it reached a live process, and a filter only if it met a packet. A rack, or a set of hosts, counts once. Many faults fell in a recovery, a join or a resume.

| Kind | Count | Of those |
|---|--:|---|
| Ranks killed | 4,138 | |
| Nodes lost | 376 | Killed 115; two killed 53; powered off 30; two powered off 20; agent killed 48; `mpiexec` killed 26; cut off 28; frozen 9; bad port 5; killed just after a hand-over 30; three or four at once 12 |
| Nodes killed just after a join | 52 | |
| Racks lost | 106 | Powered off 48; cut off 38; killed 20 |
| Notices | 192 | To one host 53; to several 66; to most 19; `tocsin drain` 19; cut short by a power loss 35 |
| No majority, or no whole checkpoint | 150 | Majority powered off 52; SIGTERM in that state 27; a split that heals 37; one that lasts 6; three needed hosts silent 28 |
| The whole job | 117 | Power cut 63; in a resume 19; just after a hand-over 2; SIGTERM to all 17; `checkpoint --stop` 12; that with notices 4 |
| Disks | 161 | Emptied 115; one or two stored files damaged 26; all damaged 11; most disks missing 2; full 7 |
| Pauses and short cuts | 172 | Nodes paused 40; ranks paused 29; a rank stopped for good 5; hosts cut off 73; a rack cut off 25 |
| Network | 223 | Resets 53; corruption 50; 10% loss 35; TCP or large packets fail everywhere 29; a bad path 18; garbage and a wrong key 38 |

There were 1,299 joins and 175 resumes. In 22 jobs every first host was replaced.

## Verdicts

The rows are [the numbered promises](../docs/promises.md). "Held" means in these records, and for what the row names.

| Promise | Verdict | What was checked |
|---|---|---|
| 1, 2. Revokes reach all; no call hangs | Held | No job hung |
| 3. Success means right data | Held | Each message and sum, under corruption too. 4,536 buffers stayed untouched for 2 ms after an error |
| 4. A storm costs one flood | Held, weakly | No node sent more notices for a revoke than it ever had peers. That says little at this size. Queueing behind data was not timed |
| 5. Stale and early notices | Held | No stray message, revoke or repeated name. Memory was not measured |
| 6. A pause is not a death | Held | No error, revoke, death or eviction in 334 spells of harmless faults. No delay was injected |
| 7. The dead are found | **Late under load** | Killed nodes: median 0.12 s; 4 of 213 over 1 s, at worst 2.3 s. Silent ones: median 4.25 s; 11 of 137 over 5 s, at worst 9.2 s. In 8 of those 11 the driver itself got no core for over a second. Load is the likely cause, but that is not proved. Frozen nodes went 1 to 5 s after `--stall-timeout` |
| 8. Death is final | Held | 98 times, fenced hosts exited, with 75 where that can be seen. No index was used twice |
| 9. One job | Held | All nodes gave each eviction one view. Splits that healed evicted nobody, and lasting ones ended with 75 |
| 10. Uniform agreement | Held | One flag and error for each agreement, with each survivor's vote. One ordered group for each shrink |
| 11. No node is special | Held | Every node could be struck, and the oldest more often. The launcher's own loss was not tried |
| 12. Confirmed checkpoints last | Held | No restore was older than a confirmation, but for 5 permitted returns to the disk. One or two damaged files or empty disks were read past. With all damaged or most missing, 13 of 13 resumes were refused, and went on once the files were back |
| 13. Outsiders stay out | Held in part | Random bytes, and tools with another key, had no effect. Replays were not tried |
| 14. A clean and honest end | **Broken** | Finds 4 and 5 leave a file. Status 0 always meant that all ranks had finished, and no process or shared memory was left |
| 15. A sick part costs only itself | Held, but for one job with no verdict | Bad ports went within 15 s. A bad path never cost both ends. See below for that job |
| 16. No wait is silent | Held in part | The wait for a majority or for needed hosts was logged each time that it was looked for. Memory was not measured |
| 17. Faults change no bit | Held | A floating sum had the same bits through repairs, restarts and rollbacks. No program was rebuilt |
| 18. A protected program sees no fault | Held | No error, and the right state at the end |
| 19. Its files go back | Held in the shared folder; **broken** by find 4 | In each job that finished, every file was of one history. No printed line was missing. Nobody else edited a file, and the marks of rollbacks were not checked |
| 20. A job that can go on, does | Held, but for find 1 | |
| 21. A host can come back | Held | |
| 22. Protection does not cost a job its life | No verdict | Only 7 briefly full disks, which cost nothing. No memory limit was set |
| 23. Stored runs outlive upgrades | No verdict | Only this build ran |
| 24. A planned exit loses nothing | Held | No step was redone in 58 notices and stops. Up to two more nodes could go just after a hand-over. Runs resumed without the disks of hosts that had notice |
| 25. Nothing final while waiting helps | Held; **broken** by find 3 | Needed hosts were waited for 9 or 17 s, and came back with no rollback. `--readmit` resumed by itself 10 times |
| 26. A rack can go | Held | 106 of 106, before and after joins, with no return to an older checkpoint. No job lacked the room, so the warning was not seen |
| 27. Looking is harmless | **Broken** by finds 1 and 2 | Reading, mapping, copying and locking ended no job. **None of the 435 files that `tocsin await` released ever changed** |

`tocsin await` also gave 1 for 248 calls and reached its timeout of 60 s in 79. The driver asks for files that are still to come, through stops and power cuts. Those answers were not judged, so how soon it releases a file has no verdict.

| The brief, and the other documents | Verdict |
|---|---|
| A node with an old or empty disk catches up; revoke storms; reused ids; false suspicion | Held, as in 4 to 6, 8 and 12 |
| 4,096 ranks on 512 nodes, for 30 hours | None: these jobs are small and short |
| `recovery.h`: confirmations, restores at another size, repair, shrink, restarts. Joining by `--join` and `--readmit` | Held |
| Files on a host's own disk are carried | Held, but for finds 4 and 5 |
| The rest of MPI 4.1, MPI-IO, other binary interfaces, threads, wrappers and child processes | None: the program has none of them |
| Inputs and a run's identity, memory tiers, hung and slow jobs, upgrades, placing, status and reports, installing | None: not exercised |
| Slurm, `--requeue`, `--step`, real ssh, libfabric, NFS and other file servers, other users | None: not in this set-up |

Four jobs have no verdict on their end, though their records up to then held. In three, the starved driver let a pause or cut last 5 to 7 s, and nodes were rightly evicted.
In the fourth, it was to drop large packets on all hosts for some seconds, and took over 30 s to set and lift the filters one host at a time. The first three hosts to get one were evicted.
Their ports were probably the only bad ones then, but the driver kept no times that would prove it.

## Finds

None gives a wrong answer with status 0. Each but the fifth has repeated in a job of its own, beside a control that held.

| | Still shows at c4bba8ba | Promise |
|--:|---|---|
| 1 | A closed output that was open at the checkpoint is moved during a rollback or a resume. The job ends with 1. That ended 3 of the 63 protected jobs | 27, 20 |
| 2 | Such an output is removed between its writer's power loss and the rollback. The job ends with 1 | 27 |
| 3 | After a lost majority, a host that was never listed waits on, while the others write their parts and exit | 25 |
| 4 | A host that joins as a spare during a rollback keeps an old copy of a carried file, which the program has since removed | 14, 19 |
| 5 | A host that was lost and came back keeps a file `.tocsin-*` in its `$TMPDIR` after status 0, and the job does not name it. Once here, and four times before. The cause is not known | 14 |

At c4bba8ba, `tocsin await` also never returned, even with `--timeout`, if the folder that it ran in was removed. That no longer shows at 199de104.

Earlier runs, on other commits, had 15,625 faults in 439 jobs. They are not counted above. They too showed no wrong message, sum or file, and found these, which have been fixed:

- A host that was killed while it undid a file on its own disk ended the job when it came back.
- `tocsin join` for a host that was already on its way in lost all its later output, and the job ended with 1.
- After hosts had rejoined, a split of 9 s made healthy nodes exit, as if the others had restarted.
- One host's busy port kept `--readmit` from resuming a run.
- `tocsin await` failed after the success of a job with no folder, before that command was merged.

Some alarms in those runs were the checker's own, and it was corrected before the counted run. It had not known that version numbers are used again after a return to the disk,
that a joiner's new links also carry notices, or that SIGTERM kills ranks if the job has no folder.

## The checker can fail

One wrong record at a time was planted in the good records of four jobs. It noticed 65 of 65, each under the expected promise. The 26 kinds include a bit of a message, of a sum and of the state,
an agreement's flag, a shrink's members, a restore and a rollback that go too far back, a healthy node's eviction, a revoke in a pause, a storm, a redone step,
a line of an undone step, a missing and a surplus file, and a released file that changed. The checks for hangs and early ends fired in real jobs.

## Also not tested

Delay and reordering, since the kernel has no `netem`. A power loss of the shared folder. A launcher that is cut off. Racks in a job large enough for several parity groups of the usual size. Large states: the most was about 100 MB in a job.
