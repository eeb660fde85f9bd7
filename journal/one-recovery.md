# One protocol for a restart, a rollback and the job's end

**Problem.** A restart was three protocols in a row: rounds of [termination](job-end.md), an election that agreed on one
excluded node in each further round, and a Paxos view that carried the attempt's number. Only the last ran under the simulator.
A rollback needs more than a restart: a version, a placement that keeps each node's ranks together, and barriers around the
undoing of files. And a process id named a host and an attempt, so an image would have held stale ids.

## Identities

These were weighed on paper.

| Option | Drawback |
|---|---|
| Make every id logical, and add a generation beside it | Deaths, agreements, context ids and dials all rest on an id never being used twice. Each would need the generation and the placement. |
| Rewrite the ids in an image as it is restored | They are in groups, peers, schedules and queued frames |
| **Ranks see logical ids, agents see physical ones, and the agent translates** | Six places must remember to translate |

The protocols did not change at all. Logical nodes on one host take its serials in turn, so a physical id is computed, and
board slots stay dense. Their ranks talk over TCP, as they did before the move, so a link in an image is still of the right kind.

## The decision

| Option | Drawback |
|---|---|
| Put the plan in a view | Paxos hears from a majority. A plan needs every host: one that has not answered may still have a rank that writes. |
| A coordinator that sends out phases | A second election, and its own rules for a coordinator that dies between phases |
| **More rounds of the agreement that already ended the job** | A barrier takes four passes over the tree, where two would do |

A vote gained *notes*, which the agreement merges as a set. A frozen host's note is its newest version and its exclusion.
Equal notes count once, so a decision does not grow with the job. Every host computes the plan from the notes and the dead.

A spare votes in the first second of a run, when it has nothing to wait for. So a plan is made only from a round in which every
vote says "frozen". That costs a job with spares a second round.

**Found by reasoning, on the way.** A view reaches a node before any message that was sent in it; a decision does not. So a host can
hear of a revoke, a death or a spawn of a generation that it has yet to begin. A new attempt now replays the facts that the node holds.

## Would the checks catch a bug?

Each was planted in `protocol/recovery/recovery.cpp`, and met `tocsin-sim sweep recoveries --seeds 200`, the seeds that the tests run.

| Planted | Seeds that failed |
|---|--:|
| A host freezes before its processes are gone | 99 |
| A host takes its own flags for the agreed ones | 45 |
| A rollback deals the ranks anew | 43 |
| The placement ignores evictions | 37 |
| The placement ignores exclusions | 7 |
| The plan takes the oldest version named | 7 |
| A plan counts votes cast before their hosts froze | 5 |
| The last round counts although it found a host lost | 4 |
| A lost spare does not cut a rollback short | 1 |

Without them, seeds 1 to 10,000 passed. Spin searches 1.6 million states of `models/recovery.pml`, and finds the seventh and the last there too.

## What it costs

On an idle machine, `be29644` rolls four ranks of 128 MiB back in 133 ms, and in 308 at worst. An overloaded one had taken 534.

A crash under `recovery.h` was to cost half of 0.1's time, and [costs about 0.9 of it](../docs/data/one-machine/idle-be29644.txt). The group is mended after
7 ms, where 0.1 took 9 to 10. But restoring 1 MiB a rank then takes 10 to 13.5 ms, where 0.1 took 10, and that alone is half of 0.1's time.
