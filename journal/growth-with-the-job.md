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

## What still grows

These hosts share their working folder, and have a `/tmp` each. A job of one rank on each writes two outputs and is stopped, and a second resumes it and is stopped too. All share four cores, so a flat cost for each node shows as a time in step with their number. Each size ran once.

| Hosts | 64 | 130 | 256 |
|---|--:|--:|--:|
| Seconds to the first step | 2.4 | 4.0 | 8.4 |
| To the first step of the resume | 3.4 | 8.6 | 22 |
| Kilobytes of control traffic from the median agent, in the resumed job | 21 | 40 | 80 |
| From the busiest | 200 | 439 | 1,753 |
| Entries in the journal, after both jobs | 1,110 | 2,231 | 4,372 |

The start is flat for each node. The resume takes 53, 66 and 85 ms for each. The median traffic follows the job's length, which was 7, 15 and 45 s, since most of it is heartbeats.

| Not removed | The measurement | What stands in the way |
|---|---|---|
| **Each host's `mpiexec` examines every entry of the shared journal at a resume**, to find a backup that was put back | 240 calls of `statx` on each of 8 hosts, and 880 on each of 32. The next resume has 365 and 1,350. So 300 hosts would each make 8,000, and 4,000 more for each earlier job | Hosts could each take a share, but each one that finds a sign must then tell all, since they search their own disks for later files. That guard runs before the hosts can talk |
| Each host lists that journal, which has 9 entries for each host of each job | 20 times in the first job, and 48 in a resumed one, at any size | The hosts' own marks lie beside the few that all read. They need a folder of their own, which changes the journal's format |
| Hosts that share no folder flood one entry each for their journals, and offer the whole list to each neighbor at a resume | 214 KB from the median agent in a resumed job of 32, and 1,410 KB in one of 128 | A host that comes back with an empty list must get its entries from the others |
| Every host's load goes to all hosts, in the first checkpoint after each start or rollback | Not measured by itself. We take it for most of the busiest agent's traffic above, since the root of the tree sends each note 64 times | Each host works out from those loads whether it has room for a lost one's ranks |

A host whose `$HOME` is on its own disk also looks through `~/.cache` at the start. With 28,000 entries there, we put that at 0.15 s of a core, from a profile. It does not grow with the job.
The other fixed costs doubled from 30 to 300 machines, but so did [a bare flood](../docs/performance-machines.md#a-crash-against-the-floor), from 5 to 13 ms.
