# Suspicions about the network, blame and the MPI library

## Answers and security

| Suspicion | Verdict |
|---|---|
| The last resort evicts the holders of a version that was just committed | Shown, and [fixed](../bugs/last-resort-loses-fresh-checkpoint.md) |
| libfabric's tokens survive a restore; a strict provider's endpoint outlives its buffers | [Fixed](../bugs/fabric-tokens-survive-restore.md), and tested on a fake provider. An outsider's packet that passed for a corrupt one was not seen again; old tokens are now wiped |
| Through Open MPI's interface: the address 1, `longjmp`, `OMPI_COMM_TYPE_HOST` | Shown, and [fixed](../bugs/open-mpi-attribute-from-fortran.md) |
| A struct's extent differs from MPICH's | It does, and [ours is the standard's](../bugs/struct-extent-differs-from-mpich.md) |
| `MPI_File_close` does not sync | Shown, and [fixed](../bugs/closed-file-not-synced.md) |
| A first window in a callback drops the lock | Shown, and [fixed](../bugs/first-window-in-callback.md) |
| An unfinished `MPI_Comm_idup` uses up ids | Shown, and [fixed](../bugs/unfinished-idup-uses-up-ids.md) |
| A recorded request opens a stream | Shown, and [fixed](../bugs/recorded-request-opens-stream.md). Whoever can alter a connection is outside what SECURITY.md promises |
| Six kinds of input have no fuzzer | `manifests`, `demands`, `leave_notices` and `spawn_messages` cover five, and [found two bugs](../bugs/malformed-spawn-message-stops-agent.md). `undo_logs` now reads the lists of undone paths too |

## Blame

| Suspicion | Verdict |
|---|---|
| Seed 122 stays stopped | Shown, and [fixed](../bugs/sparse-overlay-misleads-blame.md) |
| `mix --loss 0.05` loses a healthy node with seed 7085, and with `--degree-limit 4` in 8 runs of 200 | Seed 7085 passes. Of seeds 7001 to 7200 with that limit one still failed, and is [fixed](../bugs/bad-uplink-counts-against-full-port.md). Those 200 now pass, as do 200 without the limit, and 200 without the loss |
| A stuck link whose tests pass stops the job, or it crawls for ever | The first is [fixed](../bugs/loaded-bad-port-ends-job.md). A job that crawls is going on, and is left to |
| After a long fault a link sits out its backoff | Shown, and [fixed](../bugs/link-sits-out-outage-timeout.md) |
| A faulty holder is kept though its version is lost | [Fixed](../bugs/last-resort-loses-fresh-checkpoint.md) |
| A healthy node was evicted beside a port of 500 kbit/s | Such a port's own node was, which is [fixed](../bugs/slow-full-port-evicts-gather-root.md). No other node went in 20 [earlier jobs](../full-ports.md#results), or in 10 since |
| Carrier drops of 2.7 s evicted a node | Not in 12 jobs. Such drops [cut the network for up to 3.7 s](../full-ports.md#results), which promise 6 does not cover |
| A lossy port that also falls silent needs several holds | Shown, and [fixed](../bugs/lossy-and-silent-port-stays.md) |
| A fault at large that breaks just one pair counts as that pair's | No bug: the same packets are lost in both, and promise 15 lets a pair's fault cost one end |

## Waits and memory

| Suspicion | Verdict |
|---|---|
| No wait is reported while a machine moves 2 MiB/s for any program | Shown, and [fixed](../bugs/busy-machine-hides-wait.md) |
| No wait is reported for a link that delivers 1 Mbit/s | By design: a link that delivers 128 KiB a second is slow, and not stalled |
| Descriptors pile up behind a flapping port (seed 6113030) | Not in 9 such faults, with that seed and the next two: an agent used 40% of its bound at most. Dials, tests and unconfirmed connections each have a limit or a timeout. [Resets](../bugs/reset-exhausts-rank-descriptors.md) did pile them up |
| A scatter and a gather cost rank 0 312 MiB at 512 ranks | No leak. A link keeps copies of eager messages until they are acknowledged, 1 MiB at most, and that is 0.6 MiB for each. At 64 ranks, 20 rounds of 4 kB to 2 MB cost 5 MiB at most |
| Dead peers keep up to 1 MiB each under libfabric | True of a provider that never ends a send, [as documented](../libfabric.md#not-done): its buffer cannot be taken back. It belongs to the next row |
| Agents and ranks grow with each death | **Open**: 820 bytes a death in an agent, for the flood's facts, the ledger, and the board's slot and log. To forget a death, all nodes must agree that no group, message or rank outside MPI can still name that process, and there is no such protocol. The job ends after a million deaths in one attempt |
