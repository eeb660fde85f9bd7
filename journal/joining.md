# Letting a machine join a running job

## The problem

A host that is lost never returns. Once the spares are gone, one host runs two blocks of ranks, and the whole job waits for it for the rest
of the run. Yet the safety of every protocol rests on the dead staying dead: a Paxos acceptor that comes back has forgotten its promises, and
agreement skips a node for good once a view has evicted it.

## The design

1. **An id is never revived.** A seat is vacant, a member's or evicted. A machine that returns gets the next vacant one.
2. **A claim is a nonce.** The new agent draws one at random, keeps it only in memory, and sends it with its address to any member, under the job's key.
3. **The old members decide.** A view change may list admissions beside its evictions, so Paxos is unchanged. A nonce that the log already has is
   not admitted again, which makes a repeated or replayed request harmless.
4. **The agent takes its seat from the committed log**, where it finds its own nonce. Until then it sends nothing but its request.
5. **It votes in a recovery only after the old voters have agreed that it may.** That agreement also gives it the plan. From
   its admission on a checkpoint is confirmed only once the newcomer too has seen its commit.
6. **Its store begins empty.** It ignores what its disk holds, and gets a place in a layout only by a repair that sends it the bytes.

## What the models rule out

Each shortcut below looked cheaper than the rule beside it. Spin finds a run that breaks it, and `models/check` demands that it does.

| Shortcut | The run that breaks it | Rule |
|---|---|---|
| Give a returning host its old index, so that rings and layouts stay as they are | The old agent was only paused. It wakes, finds its index among the members, and the two vote for different changes | 1 |
| Keep the nonce on disk, so that a reboot while joining wastes no seat | The rebooted agent finds its nonce in the log, and votes again in a view in which it has voted | 2 |
| Count the newcomer's vote for its own admission, which would let a lone survivor recruit a majority | Of three nodes, one admits a newcomer and wins the tie, while the other two evict it | 3 |
| Take the seat that a proposal offers, which saves a round trip | Two machines are offered one seat by rival proposers, and both vote as it | 4 |
| Let a newcomer vote with what its own store knows | Every founder is replaced, and a rollback goes to the start, past a confirmed checkpoint | 5 |
| Confirm a version among the hosts that began it | A newcomer catches up just before the commit, and is then the only survivor | 5 |
| Let a newcomer inherit the lost host's place in the layout | The job believes in two copies, has one, and loses it | 6 |
| Reuse what the machine's disk still holds | A rollback has discarded that version, and its number was used again | 6 |

| Model | Covers | States |
|---|---|--:|
| [admission](../models/admission.pml) | Three founders and two claims, through three views, with rival changes that evict, admit or do both | 120,831 |
| [catch_up](../models/catch_up.pml) | Two founders and two newcomers, two versions, losses and repairs, with a rollback in every state | 13,619 |

Neither has ballots or messages, which [eviction](../models/eviction.pml) and [agreement](../models/agreement.pml) cover for any fixed set of members.

## What building it decided

The models check safety alone, and have no sizes. These choices came later.

| Question | Rejected | Chosen |
|---|---|---|
| How many seats? | Twice the hosts, with rings and context ids sized by seats. Eight nodes with a return each minute would use them up in eight minutes, and rings over 4,096 seats with 8 members need 500 steps to find a neighbour | Seats are numbered on, up to 4,096 beyond the founders. A newcomer takes a lost node's *place* on the rings, so the graph is the old one again. Its [context ids](bugs/joined-host-runs-out-of-communicators.md) lie above the founders', in 46 MiB of the board that stay unallocated |
| When may a ballot admit? | Whenever it has a majority. Machines that die while joining could then outnumber the living | Only if every member has promised, and at most half as many as there are members, or four |
| How does the newcomer get the log? | After its admission. It would be silent for as many round trips as the log has kilobytes, while its witnesses count | Before it claims a seat |
| Who sends it the plan? | Every voter: 512 messages of several kilobytes to one socket | The first member, and the next if that is evicted |
| How do ranks move to it? | A rollback as soon as it has a vote. That repeats work, and strands ranks that have files on their host's disk | The crowded host takes a turn as if it were drained, so the same checks apply, and ends the generation instead of leaving |

**A wrong guess.** The first version gave a newcomer its vote at the next decision of the recovery protocol, whenever that came. A program that repairs
itself causes no such decision until it ends. When the test killed the last of four founders, the three newcomers, which ran ranks and held every checkpoint,
all left as "not caught up". The models had allowed that ending, since it is safe. Now the voters vote early when a view admits somebody.

A newcomer may then have a vote before its store has heard of any commit. The store settles a rollback only when every live node has reported,
so it learns the watermark if any older host is alive. If none is, and it knows of no checkpoint, it leaves rather than start the program again.

## When no host has room

With no spare, a lost node's ranks went to the host with the fewest ranks, whatever its memory. At 55% of memory on each host, the heir needed 110%.
The OOM killer ended a rank, the host was excluded, and both blocks moved on to the next host, until the job ended.

Spreading the ranks over several hosts would fit, but their images map one another's rings and reduction areas, so a logical node cannot be split.
Each frozen host now states how many ranks it can hold, if that is fewer than might come. A plan that cannot keep to those limits starts no rank, and is given up when a host joins.

A second look found no cheap way to split one. Each ring would have to become a TCP link with its frames in flight, and so would a shared-memory collective that is half done. The notes on files and the carried files are kept by logical node too.
But `--local-nodes 4` makes four logical nodes of each machine, which share no memory. Those all used to move to one machine, since ties went to the lowest ids, and each node took its machine's whole memory for its own. Loads and limits are now by machine.

## What it costs

- An admission changes the store's view, so the newest checkpoint is laid out again, and a flush under way begins again.
- The view log is never cut: about 50 bytes on the wire for a loss and a return. A layout lists every evicted seat, at two bytes each.
- Crowded hosts [hand over their ranks together](bugs/rack-rejoins-with-one-rollback-each.md), a second after the last admission.

`tocsin-sim churn` loses a node each minute, and has a new one ask 20 s later. It runs the membership protocols alone. No healthy node was evicted.

| Nodes | Simulated | Longest wait for a seat | A node's protocols, after an hour | At the end |
|--:|--:|--:|--:|--:|
| 64 | 30 hours | 251 ms | 39 KiB | 250 KiB |
| 512 | 16 hours | 152 ms | 255 KiB | 474 KiB |

So memory is not quite flat: it grows by 100 to 300 bytes with each return, up to the limit of 4,096 seats. Thirty hours on 512 nodes need about 100 minutes of one core, and have not been run.

The simulation kept slowing down, and its profile showed a cost of the product: the whole log was copied and encoded before each Paxos message. It is now kept encoded, which also took a node from 445 to 370 KiB at seven hours.

A real job of four small hosts was watched through 80 losses and returns. The agent that stayed kept 71 to 73 descriptors, and from the tenth on 12 to 20 MB, with no trend in the least. Its undo folder gained five entries with each host.
From the start of `mpiexec --join` it took about 0.1 s to a seat, and 0.3 to 0.55 s until ranks ran there.
