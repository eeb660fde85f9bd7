# Letting a machine join a running job

**The design is modelled, and not built yet.**

## The problem

A host that is lost never returns. Once the spares are gone, one host runs two blocks of ranks, and the whole job waits for it for the rest
of the run. Yet the safety of every protocol rests on the dead staying dead: a Paxos acceptor that comes back has forgotten its promises, and
agreement skips a node for good once a view has evicted it.

## The design

1. **An id is never revived.** A job has a fixed number of seats, each vacant, a member's or evicted. A machine that returns gets a vacant one.
2. **A claim is a nonce.** The new agent draws one at random, keeps it only in memory, and sends it with its address to any member, under the job's key.
3. **The old members decide.** A view change may list admissions beside its evictions, so Paxos is unchanged. A nonce that the log already has is
   not admitted again, which makes a repeated or replayed request harmless.
4. **The agent takes its seat from the committed log**, where it finds its own nonce. Until then it sends nothing but its request.
5. **It votes in a recovery only after the old voters have agreed that it may.** That agreement also gives it the plan and the commit watermark. From
   then on a checkpoint is confirmed only once the newcomer too has seen its commit.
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

## What they leave open

- They check safety alone. A newcomer that falls silent at once counts against the majority until it is evicted, so one change should admit fewer
  machines than have promised in its ballot, and one machine only so often.
- If every voter is lost while a newcomer is still catching up, the job has to end: the newcomer knows of no checkpoint.
- A wrong key is the datagrams' business, and needs no model. It belongs in the simulator, with the races above, once the protocol exists.
