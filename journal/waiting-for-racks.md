# Waiting for silent hosts that hold the checkpoint

**The problem.** A switch dropped three hosts of eight for 7 s. The other five evicted them after 4 s, found that the checkpoint had gone with them, and exited. The three came back with every byte.
An eviction was held back for the checkpoint's sake only if the node was still heard.

**The rule** (`protocol/paths/checkpoint_guard.hpp`). The Paxos proposer evicts no silent or frozen node while no checkpoint is within reach without the absent members, and one may be with them.
Each promise already told what its node holds in memory. It now also tells which parts of the newest flush the node sees in its folder. The layout then says whether those suffice, so the rule knows nothing of groups or of kinds of folders.

| Question | Chosen | Instead of |
|---|---|---|
| Who counts as absent? | Every member that has not promised | Only those whose suspicions have timed out. Hosts that fall silent a second apart would be evicted one by one |
| Does an older version on disk serve? | Under `--protect`, which goes back to it | For `recovery.h` too, where `tocsin_restore` would fail. A program that would call `tocsin_restore_older` waits too, since nobody can tell |
| Who ends the wait? | The witnesses, who report that they have had no answer for `--outage-timeout` | A timer that proposers hand on. A ballot lasts 2.5 s, and such a timer needs a rule for when a flapping rack resets it |
| Is a needless node evicted meanwhile? | Only one that is proved dead. The job stands still in any case, and a silent one may return | |
| When the first host returns | The rest get up to 1 s from the proposer, and then a new timeout from their witnesses | Evicting them at once, which leaves a checkpoint with no slack, and costs a rollback |
| At the timeout | The nodes are evicted. If the job then fails, both sides [write their parts](salvage.md), and the same command resumes from the newest checkpoint | Exiting with the parts in memory |

## Hosts that restart

A host that joins used to wait for the eviction of its old self, and an admission for the promise of every member. Neither would come. A claim from the address of an awaited node now proves that node dead, and one view evicts it and admits the newcomer.
That swaps one member that cannot vote for another that may not, so it never costs the majority (`models/replacement.pml`). A host whose node was evicted before the wait began is let in too, if those that answer remain a majority without it.
The store is in that view before the rollback searches the disks, and so reads the newcomer's.

The job goes on when no silent member is left, or when the disks that have joined are seen to suffice. To assume that a newcomer has its old disk would give up hosts that are only cut off, for a disk that may be empty.
A host's kernel may refuse connections some time before its `mpiexec` runs again. So a node that had been silent, and is only then proved dead, is still waited for if its disk could help. One that is proved dead at once is not.

## SIGTERM

A drain and a stop need every node, so SIGTERM did nothing until `--outage-timeout`, and a scheduler's SIGKILL took the host's part of the checkpoint. Now a host that has had SIGTERM writes its part and leaves, once the nodes that it waits for have been silent for 10 s.
Leaving at once would make a cut of a few seconds cost work, or the run. The proposer tells all nodes when the wait began, so that they leave together, and the last do not find themselves a job that has lost its checkpoint.

## What went wrong on the way

- A newcomer's first report said that the job needs the newest checkpoint, by default. With an older one on disk, the others then saw no hope, and evicted the rest of the rack. `tocsin-sim sweep racks` found that in 8 runs of 2,160.
- The overlay admitted before it evicted. A replacement would have drawn new rings, and given every silent node new witnesses with new timeouts.
- Going back to an older version [waited for the consent of the newcomers](bugs/joining-host-hangs-rollback-to-older-version.md), which have no part in that rollback. The tests had one version only.

## What is left

- Hosts that are proved dead at once, with their own folders, end the job at once, though they might join again. The run is then resumed from their disks.
- An absent node is taken to hold what the layout gives it. A shard that it had only just rebuilt is not counted, which matters only after three losses in one group before new parity is confirmed.
