# Earlier runs of the history checker

These are the runs on commits before release 0.2.0, newest first, and the search for planted bugs.
[The manual](../docs/verification.md) has the method and the latest results.

## Runs with `--protect` and the new store

These ran on one machine of 32 cores, at a load of 55 to 330, mostly from other work. No seed was run twice, and
[the log](../docs/data/verification/protection.log) has every job that ended. **No record showed a wrong message, sum or file.** Four bugs ended jobs that should have gone on.

At **6240d0e**, after the last fixes, no job failed, but only 1,325 faults struck protected jobs. From d7f3fcb on there were 5,523 with no violation:
**the goal of 10,000 is not met**. The last runs had four busy cores, on which a checkpoint of 40 MiB a node took up to 21 s to confirm. They were stopped
with five protected jobs and three gray ones under way, which are neither checked nor counted; those five were still taking steps.

| Commit | History | Faults on TCP | On libfabric | Jobs | Failed |
|---|---|--:|--:|--:|--:|
| **6240d0e** | Protected | 982 | 343 | 28 | 0 |
| **6240d0e** | Crashes | 691 | | 9 | 0 |
| **6240d0e** | Gray | 116 | | 19 | 0 |
| c765501 | Protected | 1,730 | 876 | 55 | 0 |
| d7f3fcb | Protected | 1,592 | | 53 | 0 |
| 07d1495 | Protected | 286 | 405 | 22 | 6 |
| 82cc646 | Protected | 1,186 | | 25 | 7 |
| cba6de5 | Protected | 840 | 581 | 53 | 29 |
| 3820e08 | Protected, with no wrapper | 759 | | 34 | 16 |
| 85bacc9 | Protected, with no wrapper or disk | 624 | 197 | 20 | 2 |
| 82cc646 | Crashes | 1,425 | 986 | 24 | 0 |
| a5065b6 | Crashes | 5,336 | | 45 | 0 |
| 82cc646 | Gray | 237 | | 39 | 3 |
| a5065b6 | Gray | 214 | | 33 | 0 |

| Jobs | First seed | What failed | Mended in |
|--:|---|---|---|
| 37 | 7203003 | A fault during the restore from disk rolled the job back to its start. It ended, because its files could not go back that far (12, 18) | d7f3fcb, ac73646 |
| 11 | 7205007 | Behind `program \|\| exit 1`, a kill before `MPI_Init` or during a restore was taken for the program's own error (18). First seen in a trial of three jobs, which the log lacks | ca7f70a |
| 7 | 7201007 | A fenced node still held a lock on a file that it had not written since the checkpoint, so its rank could not be restored (18, 20) | d514cee, c3db3d9 |
| 1 | 7206009 | On libfabric, a socket that the program had not opened stopped all checkpoints (18). That the provider had leaked it is inferred | a89619c |
| 4 | 7208001 | The check took a wrapper's death for one that no fault explained | 07d1495, [in the check](changed-tests.md) |
| 3 | 7112011 | The check did not know that a host with a changed library is now excluded at once | 751ed58, in the check |

One job at 07d1495 ended naming a file, as promise 19 allows. With one file left out by `--protect-ignore`, the checks failed for each of three files that were
tried. Not checked under random faults: more than 8 protected ranks, a folder that nodes cache, a real power cut,
spawning, one-sided calls, and gray failures of a protected job.

At 37051575, a ring exchange with an allreduce and a file for each rank ran once at each of two sizes, with a checkpoint due every second, through 4 kills of ranks and 2 of agents.
With 128 ranks on each of 3 nodes it confirmed 56 checkpoints, and with 1,024 ranks on 128 nodes 88. Every file equalled that of a run without faults.
An earlier try of the first, on an overloaded machine, [ended for no good reason](bugs/slow-thread-ends-job.md).

ROMS (upwelling, 288 steps, 4 ranks) ran three times at d53e7257 as an ordinary user, with `ulimit -s unlimited`, behind a script that makes a folder, redirects
the output and copies the results. Through 19 kills of ranks and 5 of agents, with a checkpoint every 500 ms, its four netCDF files held the same data as without faults.

## Runs of gray failures

These are older than `--protect`. At **b4a2b2c**, 6,890 faults of all 42 kinds **failed 1 of 1,078 jobs**, on an agent's count of descriptors. A run aimed at
slow ports **failed 4 of 200**, on waits that were reported late or left the status too soon. Neither is fixed.
No record, then or earlier, showed wrong data, a split, a lost checkpoint or a lasting hang.
The jobs ran on virtual machines of 8 cores, 16 to 32 on each. No seed was run twice, and
[the tally by kind](../docs/data/verification/gray.log) has every run.

| Commit | Kinds | Faults | With default timeouts | On libfabric | Jobs | Failed |
|---|---|--:|--:|--:|--:|--:|
| **b4a2b2c** | All 42 | 6,890 | 976 | 775 | 1,078 | **1** |
| **b4a2b2c** | Slow ports | 597 | 597 | 0 | 200 | **4** |
| 34bd635 | All 42 | 5,655 | 750 | 787 | 896 | 1 |
| 34bd635 | Heavy loss everywhere, and briefly bad ports | 3,270 | 0 | 0 | 818 | 0 |
| 34bd635 | Any, with a trial of the check that waits leave the status | 568 | 0 | 0 | 86 | 0 |
| 73b1358 | All 42 | 5,389 | 744 | 1,338 | 827 | 0 |
| 73b1358 | Heavy loss everywhere, and briefly bad ports | 3,404 | 0 | 0 | 851 | 2 |
| 1f6bfe3 | All 42 | 4,794 | 680 | 790 | 762 | 5 |
| 994509b | All 42 | 4,934 | 648 | 833 | 859 | 6 |
| cf2168c, 1f6bfe3 | Heavy loss everywhere, and briefly bad ports | 3,640 | 0 | 0 | 910 | 11 |

All five failures are of promise 16, and each job went on:

- **A port at 500 kbit/s.** In seeds 6119048, 6121044 and 6121048 no call finished for 15 s, and the report came less than 1 s after that.
  In 6121050 the wait was logged, but was missing from the status 2 to 6 s later, while the job still stood.
- **A port that flaps fast.** In seed 6113030 an agent held 216 descriptors, where the check allows 192, and the peak was a third over the bound.
  That was in the second of two such faults of 23 s. The cause is not known, nor whether the count would have kept growing.

Where a bad port had to go, all knew within 15.2 s with default timeouts. Beside these runs, `run.py` passed 2,574 crashes, pauses and cuts
at b4a2b2c, on TCP. It passed 9,768 at 34bd635, 12,741 at 73b1358, 10,533 at 1f6bfe3 and 11,411 at 994509b, on both transports, with no violation.

The 25 earlier failures led to these changes. Most were rare, so their absence from one run is weak evidence.

| Jobs | What failed | Changed in |
|--:|---|---|
| 1 | A healthy node of three was evicted when another died, 2 s after an outage of TCP had healed (15) | 021b204 |
| 1 | A node was evicted for two losses of under 1 s at its port, just after heavy loss everywhere (6, 15) | 021b204 |
| 11 | Under heavy loss everywhere, or after it, the job stood still for 15 s and more with no wait reported (16); once for 63 s on a healed network | 776ba77 |
| 3 | A wait for a crawling disk was reported late (16) | 811a2ea |
| 1 | On libfabric, a network that dropped large packets was reported after 16 s (16) | 98c1654 |
| 2 | One wait was logged twice (16) | 216e9ce |
| 1 | Seed 5715090: so was another, after that change, probably because it passed 10 s between two updates (16) | bd838d9 |
| 1 | A wait for a program began again when its stalled process was killed (16) | 1601a6a |
| 1 | The check demanded a second line for one wait across two faults | 64d79bc, in the check |
| 1 | Seed 5716162: no call finished for 15 s with no new report, in the second of two heavy losses 1 s apart. Every node had logged a wait in the first. In ten such jobs that wait went on, but this job's status was never asked for | 34bd635, in the check, which was [laxer in one case](changed-tests.md#an-event-that-spans-two-faults) until dd18cbf |
| 1 | Seed 5903007: at 500 kbit/s one send took over 18 s, and no node reported a wait (16) | b4a2b2c, but only in part: see above |
| 1 | `nft` refused the injector | 8a77f82, in the harness |

## Runs

These longer runs are older: they checked the runtime of **ce7e5e3**, at f0b5e94, before the work on gray failures.
The seeds were new, none was run twice, and
**no job on one machine broke a check**. That machine had 32 cores and a load of 70 to 80. Ranks of one node
always share memory; the transport is what joins nodes. [The output](../docs/data/verification) is kept.

| Transport | Nodes | Seeds | Jobs | Faults | To ranks | To nodes and disks | Pauses and network | Calls | That failed |
|---|---|---|--:|--:|--:|--:|--:|--:|--:|
| TCP | 1 to 6, local | 1103001– | 105 | 11,134 | 9,863 | 340 | 931 | 8,200,371 | 1,516,713 |
| TCP | 2 to 4 hosts | 1102001– | 70 | 5,234 | 4,221 | 521 | 492 | 6,917,428 | 1,188,258 |
| TCP | 4 to 14 hosts | 1100001–, 1101001– | 127 | 14,331 | 11,939 | 1,162 | 1,230 | 13,189,026 | 2,352,679 |
| TCP | 24 to 34 hosts | 1104001– | 16 | 1,027 | 763 | 188 | 76 | 2,476,766 | 423,323 |
| libfabric | 1 to 6, local | 1108001– | 36 | 3,330 | 2,916 | 138 | 276 | 1,669,615 | 323,015 |
| libfabric | 2 to 4 hosts | 1107001– | 28 | 1,749 | 1,341 | 209 | 199 | 1,873,346 | 328,333 |
| libfabric | 4 to 14 hosts | 1105001–, 1106001– | 46 | 4,214 | 3,342 | 442 | 430 | 3,013,867 | 535,184 |
| **All** | | | **428** | **41,019** | 34,385 | 3,000 | 3,634 | **37,340,419** | 6,667,505 |

With `--no-alarms`, 59 more jobs (from 1300001) passed 4,138 faults. **The simulator** passed 40,000 seeds of
`sweep` (from 12000001) and 5,000 of `sweep forwarders` (from 13000001). Seven short jobs run with every `scripts/test`.

Promise 7's times are measured and not asserted. Until the last node knew, where no other fault overlapped:

| Loss | Evictions | Longest | Promised |
|---|--:|--:|--:|
| A leave; an agent, an `mpiexec` or all programs killed | 547 | 0.49 s | 1 s |
| All programs killed, and started again at once | 77 | **3.84 s** | 1 s |
| Powered off, split off, or unable to send or to receive | 179 | 4.66 s | 5 s |
| Frozen, with `--stall-timeout 10s` | 25 | 11.48 s | After 10 s |

### What was found

In some 50,000 faults before those, and by reading. [The journal](bugs-found.md) has all bugs, and
[every change to a test](changed-tests.md).

| Seen | What became of it |
|---|---|
| Node 0 of two left, or lost its `mpiexec`, during a 3 s cut, and node 1 exited without a majority (6, 9) | Fixed in 1f4c83b |
| A node without programs took 2.8 s to evict just after a cut with no majority, and 3.7 s if it was restarted at once (7) | Not fixed then. A restarted node [no longer answers for its dead self](bugs/restarted-node-zero-looks-frozen.md). The first is [still suspected](../docs/suspected-bugs.md#waits-and-times) |
| Eight jobs found their port in use after a kill of all nodes | The harness took an agent for gone while it waited for the disk. It now waits |
| Node 1 of two was evicted in a 7 s cut | Promise 9 allows that. The new fault was wrong, and is now left to three nodes or more |
| Healthy machines were evicted after a 2.5 s partition (6) | [The network had not healed](#on-64-machines): shown for one machine, inferred for the rest |

### What was not checked

- The size and length of the design: 4,096 ranks on 512 nodes, for 30 hours. The checker's largest job had 512 ranks,
  and ran for minutes. The hour of `soak.py` was not repeated: at a4f60cf it kept its checksum through 1,956
  faults, and the agents grew by 60 to 190 KiB, which is the [record of deaths](group-identity.md#measured).
- RDMA hardware. Random faults have run on no provider of libfabric but `tcp`.
- Threads, derived datatypes, intercommunicators and collectives of varying sizes under *random* faults. They have only
  the scripted tests above.
- Sanitizers and an ordinary user on this commit. Shortly before it, the checker passed 2,268 faults under ASan and UBSan, and 3,046 without root.

## Would it catch a bug?

Each of these was planted alone ([the output](../docs/data/verification/planted.log)). The last 17 aim at promises 15 to 20. `plant.py --dry-run`
checks that they all still apply to the source. The first 41 were caught, but three only by a second search:

- **"A minority may evict"** needs a cut that leaves several nodes together, which [no mix drew on purpose](changed-tests.md). The `no-majority` mix does.
- **"A failed send does not wait"** is a narrow race. A search of 749 faults at a low priority missed it.
- **"A stopped rank is killed"** was missed in 746 faults of a mix that loses many nodes. The loss of a node then excused
  every earlier death on it in the same run. It now excuses only those after the fault that took the node began.

Of the seven under `--protect`, **one was missed** in 201 faults: it needs a node to leave in the midst of a call by path. In the same short search,
"messages of a dead process stay in the queue" was **missed** in 267 faults, though earlier searches caught it. The other 40 were not searched for again.

| Bug | Caught by job | Checks that failed |
|---|--:|---|
| An unexpected message is queued before the earlier ones | 1 | no false death, no other error, right collectives, right messages, seen from outside |
| What is sent again on a new connection is delivered again | 2 | no other error, right messages |
| A resend reads the buffer of a send that has completed | 2 | right messages |
| A long message is still written to its buffer after a revoke has failed its receive | 2 | untouched buffers |
| Messages of a process that has been reported dead stay in the queue | 6 | nothing from the dead |
| A posted receive is not failed when its sender dies | 1 | no hang |
| A death fails the receives from every rank | 1 | no false death, no hang, nothing from the dead |
| A collective goes on without the contribution of a dead rank | 1 | no hang, no other error, right collectives |
| MPI_Comm_split ignores its keys | 1 | right groups |
| An id is reused with the same epoch | 1 | no false revoke, no hang |
| A revoke that arrives before its group exists is not looked for | 10 | no hang |
| A revoke reaches derived communicators unasked | 1 | no false revoke |
| By default, a revoke of a derived communicator also revokes its root | 1 | no false revoke |
| A send does not look whether its group is revoked | 1 | no hang, revoked for good |
| An agreement drops the flags of a node that reports a death | 1 | honest agreement |
| Each rank decides the error of an agreement by its own acknowledgements | 1 | honest agreement, uniform agreement |
| A node is evicted after half of the pause tolerance | 3 | right evictions, seen from outside |
| A minority may evict | 1 | honest agreement, no false death, no other error, nothing from the dead, one job, right evictions, right messages, seen from outside, uniform agreement |
| A checkpoint has two replicas, not three | 2 | no other error, one job, seen from outside |
| A restore prefers the disk to a newer version in memory | 1 | confirmed checkpoints |
| A version that is saved again after a rollback has the name of the first | 4 | no other error, one job, seen from outside |
| A receiver on the node may still read from a send that has failed | 1 | right messages |
| A failed send does not wait for a single-copy read that is under way | 6 | right collectives |
| A shrunk group is given the memory of the one before | 1 | no hang |
| The agent does not end a priority boost | 1 | no hang |
| Only the revoke of a predefined group wakes anybody | 1 | no hang |
| Nobody sends a leave notice for a killed agent | 3 | no hang |
| A collective that succeeds here ignores mpi_error_uniform's agreement | 1 | uniform errors |
| A stopped rank is killed after a hundredth of --stall-timeout | 4 | only the harmed die |
| A death that the program has handled fails the job | 1 | true status |
| A record's payload is not compared with its checksum | 1 | confirmed checkpoints, no other error, one job, right collectives, right groups, right messages, same bits, the job goes on, whole checkpoints |
| Only loss makes a path bad, and not that TCP fails on it | 1 | the sick are evicted in time |
| A bad path costs a node, though all other paths are bad too | 1 | only the sick are evicted |
| A node is evicted though it holds the last copy of a checkpoint | 1 | no other error, one job, the job goes on |
| A node on which ranks keep dying is given more | 2 | a node that kills ranks gets no more, no hang |
| A long wait is logged, but not printed | 1 | no silent wait |
| A long wait for the network is reported again and again | 2 | waits are reported once |
| A wait for the network stays in the status when it has ended | 1 | waits leave the status |
| A link does not close the socket of a connection that has broken | 4 | bounded memory |
| A reduction groups ranks by where they run now | 1 | same bits |
| A replacement loads whatever is at the paths, and nobody compares it | 1 | same program |
| The restored ranks of a node no longer share their memory | 3 | only the harmed die, the job goes on |
| A restored process finds its files at their start | 1 | same files at the end |
| An undo leaves what was appended to a file | 1 | same files, same files at the end |
| An undo leaves what was overwritten | 1 | same files, same files at the end |
| An undo leaves a file that was made | 1 | same files, the job goes on |
| The loss of a node ends a protected job | 1 | the job goes on |
| A node that has left is feared like one that fell silent |  | MISSED |

## On 64 machines

Five jobs at f0b5e94, of 512 ranks on one-core virtual machines with an MTU of 1,500, with `--round-ms 0 --largest 4194304`.
The cores were about half busy. **No record shows wrong data, a hang, a split or a lost checkpoint**, every machine that
stayed exited with 0, and none was left with a process. But two jobs lost machines that we had not meant to harm.

The first three met pauses of one machine (3 s) and of all (2.5 s), a 2.5 s partition in halves, a power loss of node 0,
kills of an agent or an `mpiexec` and of all programs, machines cut off or unable to send for 8 s, and some 20 s of 6 ms round
trips with 2% loss. The last two ran side by side, and node 0's machine was destroyed, records and all.

| Seed | Transport | Ranks that killed themselves | Calls | That failed | Evicted |
|---|---|--:|--:|--:|---|
| 1400001 | TCP | 49 | 3,003,692 | 509,576 | The harmed, **and seven more**. After a power loss of all it resumed from disk, **and lost one more** |
| 1400002 | TCP | 63 | 2,696,094 | 483,132 | The seven harmed |
| 1400003 | libfabric | 26 | 1,400,985 | 244,626 | The seven harmed, **and node 59**, for which *only the harmed die* failed |
| 1400004 | TCP | 25 | 883,519 | 190,437 | Node 0 |
| 1400005 | libfabric | 9 | 524,348 | 98,909 | Node 0 |

Those seven, and node 59, went within 19 s of the partition in halves. After the first job we ran a network monitor beside the next two: bare UDP
between all pairs. It shows that 15 machines could not reach node 59 for 19 to 34 s, so that cut outlasted its healing, and
promise 7 allows the eviction. For the first job the same cause is **inferred, not shown**. There 17 pairs of neighbours never
heard each other again, and each had an end at one of five of the seven. The network's own monitor listed dead paths to
one of those five, and to the node that was lost after resuming. For nodes 1 and 25 we have only the runtime's report
that a data link could not be reconnected. On an idle network the same partition healed at once.

Earlier commits were checked on [32 machines](real-machines.md#the-history-checker), and on 64 (af096b1;
`history*` in [data/machines](../docs/data/machines)), where broken paths also cost one healthy node.

## Bugs that were planted for the simulator

We broke the code in seven ways, and ran 200 random seeds on each (at commit 84a6c0a):

| Break | Seeds that failed |
|---|---|
| A context id is reused with the same epoch | 108 |
| A context id is returned while a creation is open | 88 |
| Messages take effect before the view that they were sent in | 13 |
| Evicted senders are not fenced | 6 |
| A request to reclaim context ids is answered without reading the channels | 1 |
| A new neighbour is not sent the state | 1 |
| A held message that is released by an older datagram takes that datagram's view | 0; it now has a test of its own |

So the 160 seeds in the tests can miss a real bug. Run a long sweep after changing a protocol. At
commit 86ba26b, seeds 1 to 20,000 all passed; [later sweeps](earlier-checks.md#runs) have too.
