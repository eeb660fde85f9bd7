# MPI 4.1 and the standard ABI

**The problem.** conda-forge's libraries and Python's modules bind every symbol as they are loaded. One import that is never called, such as `MPI_Open_port`, stopped all nine such applications that were tried, and Debian's mpi4py.
A binary for MPI 5's standard ABI found another MPI, and ran as many jobs of one rank. So the calls had to exist, and each is the smallest that really works. Nothing here was chosen for speed, or timed.

| Part | Chosen | Not chosen, and why |
|---|---|---|
| Large counts | The hand-written functions take 64 bits, and the generator widens the usual form. Arrays of counts pass as a view of either width | Copying such arrays would add an allocation to every `MPI_Alltoallv` |
| Persistent collectives | The schedule is built once and replayed, on a private duplicate that is revoked with its parent | Building it at each start was the first plan. But the datatypes may have been freed by then, and a front end's converted arrays are gone. Sharing the parent's sequence numbers mismatches ranks that start in different orders, which MPI allows |
| Partitioned transfers | One message, under a tag that the sender announces when the request is made | A plain persistent send matches in the order of starts, not of initialization, and would match ordinary receives too |
| Ports, names, communicators from groups | A mailbox: one reserved context on which any process can write to any other | `MPI_COMM_WORLD` may be revoked, and has no spawned process. A service in the agents would answer while rank 0 computes, but its state would have to be checkpointed and moved. In the ranks, it is part of their images |
| Sessions | All share the one engine, which then ends at `exit` | Ending it with the last session would forbid the next one |
| The standard ABI | The code of Open MPI's front end, compiled again with other values. A parameter's kind now says which constants it holds, where its name used to | A second set of converters |
| MPICH's C++ library | We export the seven private names that it imports, so it loads, and runs on our C calls | An empty library in its place starts the programs that do not use it, but breaks those that do, which ran before |

**A wrong guess.** The mailbox was to observe the engine all the time. But any observer changes how a rank spins, and makes `tocsin status` miss a blocked probe. It now observes only while it has a transfer.

**What it costs.** Each communicator has two more match queues. A persistent collective costs a communicator's creation. Names are lost with rank 0, unless the job is protected.
