# A checkpoint's round as one explicit state

**Problem.** The round is a distributed protocol of three or four agreements. Its state was spread over 54 members of the agent's `Checkpointer`, eleven of them booleans, among timers, logging and the accounting of costs.
Which combinations could occur was written nowhere, and only tests of whole jobs ran it. Those cannot choose the order in which hosts hear of things.

## The shape

| Option | Outcome |
|---|---|
| The same class, behind an interface of callbacks that the simulator implements | The least change, but the state stays implicit, and the interface has some twenty methods |
| A state machine with its own clock and deadlines | The interval and the cost are measured on the program, so most of the agent's accounting would follow it into `protocol` |
| **A state machine with no clock. Each input returns one task** | Chosen. `checkpoints::Round` has a step, a reason to stay parked, and the facts of a halt. It asks for timers by their length |

`Checkpointer` carries the tasks out and words the obstacles, and `CheckpointMeter` measures the cost. An input in the wrong step is now a failed assertion.

## The simulation

`tocsin-sim sweep rounds` runs one to six hosts, some of them spares. Each step and each announcement takes from nothing to 500 ms, for each host by itself.
It draws obstacles, lack of room, holds, loans, refused versions, lost shards, stops, departures, refusals and deaths. The agreement and the store are ideal, since they have simulations of their own.
A demand that waits for a halt has no time limit there, so that what would be a long stall shows as a hang. A million seeds take 25 s on three cores.

It found [one bug](bugs/a-halt-ends-on-some-hosts-only.md). It also finds each of 17 planted ones (`planted_bugs.py 50 "A round"`), 16 of them within 200 seeds.
At first it missed one, a halt for a departure that outlasts a stop. The model's leaver went on with its turn during a stop, which a real one does not, and so ended the halt.
