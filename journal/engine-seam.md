# Running the engine without its agent and links

## The problem
`Engine` built its own link manager, and the only way to get an `AgentClient` was to join a real agent, once
for each process. That had two consequences. Matching, rendezvous and the handling of revokes and deaths could
be tested only in whole jobs, where a test cannot choose the order of events. And the engine's state could not
outlive its links, as it must if a running process is ever to be moved or given a new agent.

## What we chose
`transport::LinkManager` is an interface, and the engine is given one. `tests/messaging/engine` runs three
engines in one thread, over queues in memory, while the test writes the board in place of an agent.

A quiescent engine could also detach from its agent and links, and attach to new ones. That was meant for
checkpoints, but it refused any busy peer, and [a safe point](whole-job-checkpoints.md) has replaced it.

## Why `AgentClient` stayed concrete
Every send and receive reads the board through it, for the lease and the event generation. Those are inlined
loads from shared memory, and an interface would turn each into a virtual call. Tests need no interface
either, because the client is only a socket and a mapping, which a test can create. So its constructor became
public, and the steps that affect the whole process, such as taking the liveness lock, moved to
`AgentClient::attach`. We did not build the version with an interface.

The links are polled through virtual calls, once in each round of progress. A send from a process to itself
went from 1,857 to 1,871 instructions.
