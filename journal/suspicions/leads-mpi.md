# Leads about the MPI library

They come from the outside check of 3982b716 (model-run). Those that were fixed have their pages in [bugs](../bugs). These are the rest.

| Lead | Verdict |
|---|---|
| `~PackedSection` writes at the root of a broadcast | Read: cured earlier. It copies back only bytes that the call has changed |
| `MPI_LOGICAL1`, `2` and `8` become other types | Read: [cured earlier](../bugs/sized-logicals-are-missing.md) |
| A cancelled `MPI_Isendrecv` is delivered | [Cured earlier](../bugs/cancelled-isendrecv-is-delivered.md); its test was run |
| A dead process keeps its names | [Cured earlier](../bugs/dead-process-keeps-its-published-name.md); its test was run |
| `mpi_error_uniform` ends a protected job | [Cured earlier](../bugs/uniform-errors-end-protected-job.md); its test was run |
| Single spawns go to one node; a mapped window counts as no progress | Cured earlier, by [their](../bugs/single-spawns-all-go-to-one-node.md) [pages](../bugs/hang-timeout-ends-job-that-uses-a-mapped-window.md). Not run again |
| `psm3-neighbours-end-protected-job` | [Cured earlier](../bugs/psm3-sleeper-wakes-late.md). Run on the `psm3` of Intel MPI's runtime: the job finished |
| A deferred request overtakes one on the channel, once the ring has overflowed | Read: it can. The agent then keeps a record or an id until that process ends. No id is released early, so no answer is wrong. Not run, and left |
| The mailbox keeps the messages of failed creations and withdrawn connections | Read: true, a few short messages for each failure. A topic names its members and its parent, so a retry takes none of them. Not run, and left |
| `MPI_Info_create_env` gives other keys before `MPI_Init` | Run: true, it is empty then. MPI lets that object be incomplete. Left |
| `MPI_Session_init` accepts an invalid `thread_level` | Read: true. Every session gets `MPI_THREAD_MULTIPLE`, so a refusal would only end programs that work. Left |
| The shared pointer's file is made without `O_EXCL` | It now has `O_NOFOLLOW`. Any rank may be the first to make it, and a rollback repeats that, so it cannot be exclusive |
| The board has 65,536 slots, and 2²⁰ records of ends | Read: a new process skips any slot that is in use. The 2²⁰th death or departure of an attempt is an error with a message. Not run |
| Counters wrap after 2³² collectives, or a protected process's 2³² creations | The second is an error from the call. The first was not examined |
| `verbs` under a low `ulimit -l` does not name it; `rdma link delete` waits for the ranks | Not run. Neither gives a wrong answer |
| Bursts of loss, late evictions, jammed ports, growth with each death | Their pages were read. Each needs a new mechanism. Code was tried only for [a silent half](../bugs/silent-half-is-evicted-late.md) |
