# A campaign of power cuts

At 97259b63, 288 small jobs were taken through 1,288 power cuts, between drains and losses of nodes, and with old and empty disks.
**None exited with 0 and a wrong file.** 287 ended with the files of a run without faults. The other never exited with 0.

## Method

A job had 3 to 9 nodes, each an `mpiexec --node-index` of its own, all on one machine. The outputs were on one ext4 file system on a loop
device, and the checkpoint folder on that, on a second, or on one for each host. A cut stopped every process, synced a few files at random, as the
kernel might have, and shut the file systems down without a flush. A lost node's own disk lost its power with it.

The protected program appended, overwrote, mapped, renamed and removed files, and fed what it read back into its state. The program that used `recovery.h` repaired or
shrank, and put a random number for each checkpoint in every block, so that a mix would show. After status 0 the power was cut once more, and then every file was compared.
With one log left out by `--protect-ignore`, the comparison failed, as it should.

| | `--protect`, shared | `--protect`, on each host | `recovery.h`, shared | `recovery.h`, on each host |
|---|--:|--:|--:|--:|
| Jobs | 96 | 95 | 49 | 48 |
| Power cuts | 435 | 420 | 217 | 216 |
| … aimed at a run's start, and at the job's end | 43, 40 | 41, 52 | 24, 30 | 18, 24 |
| Later runs that took steps | 272 | 253 | 156 | 159 |
| Losses of 1, 2, 3 and 4 nodes at once | 38, 11, 7, 11 | 51, 21, 8, 7 | 33, 8, 3, 4 | 41, 9, 5, 7 |
| Nodes drained, or sent SIGTERM | 90 | 76 | 17 | 12 |
| Ranks killed | 31 | 27 | 20 | 31 |
| Stops with status 85 | 60 | 48 | | |
| Disks that came back old, and empty | 26, 0 | 94, 200 | 5, 14 | 69, 107 |
| Jobs that ended with the right files | 95 | 95 | 49 | 48 |
| **Status 0 with a wrong file** | **0** | **0** | **0** | **0** |

## What else happened

- **28 resumes were refused**, each after the shared folder had been put back to an old state, or the disks that were old, empty or lost were over two, or two of a job that had shrunk to two nodes.
  All went on once the good disks were back.
- **Five resumes took an older version without a word**, when every disk with the newest had been replaced: [a known issue](bugs/older-version-on-the-only-disks.md).
  Two were under `--protect`, whose undo records still reached back that far. So did four protected jobs whose shared folder was an old one. The files of all were right.
- **The job that did not end** had its shared folder put back to before its first run. It started afresh over its own outputs, as after the removal of the folder, and aborted at a file that
  it wanted to create. A program that only appends would have repeated its records.
- **Four runs were ended by their faults**, with a message, and were resumed. Three had lost four nodes of nine, with their disks. One had shrunk to one rank, and lost that.

## Limits

The first check for resuming too far back went by the step that was last printed. It raised 17 false alarms, since a checkpoint just after a rollback
comes before any new line. For protected jobs it was replaced by a comparison of checkpoints' numbers, over the same logs: 486 resumes, with the seven above that went further back.

The machine was overloaded, and 18 longer jobs that were tried first mostly ran out of time. They are not counted. Nodes were killed, and not cut off. No file was on a file server, and none was
ignored: cases aimed at those did lose results to a power cut, so this campaign says nothing for them.
