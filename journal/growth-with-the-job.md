# What grew with the job

## The problem

The start on 300 machines [took 4.7 to 10 s, where it had taken 1.6](scale-0.4.md). We guessed that each host's flood of the summary of its disks was the cause.
To test that on one machine, each host got a loopback address, a host name, and a working folder and a `/tmp` of its own in memory. The counts are from the event log.

| A job of one step, with one rank on each host | 32 hosts | 128 hosts |
|---|--:|--:|
| Kilobytes that the median agent sent, with a flood from each host | 779 | 7,683 |
| With the summaries kept by neighbors | 77 | 145 |
| Its datagrams, before | 830 | 7,029 |
| After | 166 | 332 |

The guess was right. A summary has about 3 KB, and every node passed each one to 15 neighbors. What still grows in the second row is resends, since 128 agents shared four cores.

## The summaries of hosts' disks

A summary is read only by the host that takes over a node in a rollback to the job's start.

| Option | Verdict |
|---|---|
| Flood along a tree only | Not built. It saves a factor of 15, and each node still gets all |
| Flood one summary for all hosts that are alike | Not built. No two hosts' `/tmp` are alike for long |
| Put the lost hosts' summaries in the votes of the rollback | Not built. The root would send each 64 times, and a host may be lost after the votes were cast |
| Neighbors keep it, and flood it at the eviction | Built first. Nothing makes that flood arrive before the plan, though it has a head start |
| **The same, and the heir waits for it** | Chosen. It waits for 5 s at most, since the host may have been lost before it told anybody. Those disks then count as unknown, as they did before |

## Which program each rank has run

In a job with several programs, every host flooded a list of its ranks: 1.5 KB for 128, so 7 MB through each node at the target. A host now says nothing if each of its ranks has run the only program with the name in that rank's command.

## Images in the folder

The agent read each image back for its checksum, while ranks that hold the only copy [waited](measuring-real-programs.md#full-nodes). The rank has already hashed nearly all of it, and left those sums at the image's end, as it does in memory.
The agent now takes them from there. For 69 MB of images it read 69 MB, and now reads under 8.
