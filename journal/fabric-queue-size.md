# A completion queue that does not grow with the job

**No real card has run any of this.** The counts are from libfabric 1.17 on the kernel's soft-RoCE. The rest is from the sources of 1.17 and 2.8.

## The problem

We set `FI_UNIVERSE_SIZE` to the number of ranks, up to 16,384. RxM gives the card's completion queue 128 entries for each of those, plus 512 for receives.
A Mellanox card rounds that up to a power of two, of 64 bytes each, and pins it: 256 MiB in each rank of a large job, whatever its peers.
Soft-RoCE allows 32,767 entries, so there the endpoint of a job of 256 ranks could not be opened at all.

`tests/transport/fabric/many_peers.cpp` opens three endpoints as for a job of some size, and one sends to the other two. Entries are the kernel's count for one queue,
and KiB are the anonymous memory of all three. The old sizes were had by setting the variable.

| Ranks in the job | Entries before | KiB before | Entries now | KiB now |
|--:|--:|--:|--:|--:|
| 64 | 16,383 | 76,476 | 8,191 | 76,640 |
| 250 | 32,767 | 77,964 | | |
| 256 | `fi_enable` fails | | | |
| 38,400 | `fi_enable` fails | | 8,191 | 76,636 |

## Options

| Option | Verdict |
|---|---|
| A small queue, and trust in `FI_RM_ENABLED` | No. The verbs provider of 1.17 holds sends back when the queue is full, but that of 2.8 counts only each connection's own 128. An overflow ends every connection on that queue |
| Open a larger endpoint when the peers outgrow it | Not built. libfabric reads the variable once, as it loads, and each step would reconnect every pair |
| Leave the peers beyond some number on TCP | Not built. An all-to-all would lose the fabric |
| Never inject, and rely on RxM's limit of 2,048 sends | Not built. Every short message would pay for a completion, and the user can raise that limit |
| **A fixed queue, and a bound on what is outstanding** | Chosen |

Receives are bounded by the shared queue's 512. `AddressTable` allows 2,048 sends and reads, which is RxM's own default, and so holds back nothing that went before.
**Injects were the trap.** They have no completion in libfabric, but the card makes one for each, and RxM's limit does not count the short ones.
Nothing tells when one has ended, except that a connection completes its operations in order. So an inject is counted until a later send or read for its peer has ended, and beyond 2,048
a message is sent with a completion instead. The queue has a third 2,048 to spare, as for the injects to a dead peer, which are written off when its address is removed.

Peers that go idle after a few injects would in time hold all 2,048, and a busy peer would get none. So once half are counted, each tick sends some of those peers one byte with a completion.
With 70 peers, whose send queues have room for 8,960, a burst stopped at 4,096 and all of it arrived. The bound applies only to `verbs`, since the others hold sends back themselves.

The address vector took its first block by the same variable. It now grows by 64 peers at a time. Our own tables were by peer already.

## What still grows

- **`cxi`** sizes its queue of control events at 64 bytes for each of `FI_UNIVERSE_SIZE`, and any peer may send one. So there the variable is the job's size, with no cap: 2.4 MB at 38,400 ranks.
  The variable is read before a provider is chosen, so we go by `FI_PROVIDER`, or else by whether the host has such a card.
- **With `FI_OFI_RXM_USE_SRX=0`** each connection posts 128 receives, and peers connect without asking. The size stays by the job. Its cap is now 16,383,
  since 16,384 asked for one entry more than a Mellanox card allows.
- **`efa`** raises its address vector to 16,384 entries in any job.

## Other things that the sources showed

| Suspicion | Finding | Change |
|---|---|---|
| Under Slurm's `stepmgr`, a job of N nodes has N + 1 virtual networks, and we need more | The hosts' steps and the job take exactly N + 1, since `protect.sbatch` no longer has a stand-by step. The step that `tocsin status` starts from outside was one too many | That step asks for none |
| The advised `--network` is refused unless the site allows it | True, and no job can change that | The manual names the settings |
| `CXI_FORK_SAFE` withholds registered pages from a child | True, unless libcxi finds that the kernel copies pinned pages at a fork | We ask libcxi, and otherwise copy long messages |
| 128 ranks exhaust a Slingshot card's 16,384 list entries, with 1,024 kept regions each | Kept regions take none: they are receive buffers, and only a region that peers can reach has an entry. Posted receives, unexpected messages and send buffers do | `FI_CXI_RX_MATCH_MODE=hybrid` |
| A stale key may fit a new region on `cxi` | True of optimized regions, whose key is an index | `FI_CXI_OPTIMIZED_MRS=0` |
| `FI_CXI_MR_MATCH_EVENTS=1` is advised too | It guards regions that a cache keeps mapped, and ours is off. It also adds an event for each read to a queue that only the sender can empty, and a sender may be computing | None |
| A wait descriptor slows `efa` | True with an older rdma-core, where it turns off the direct data path. libfabric 2.2 offered none | None is asked for |
| A wait descriptor slows `cxi` | Its manual says so. But the source turns interrupts off at the first poll, and on again only before a sleep. Without the descriptor, a sleeping rank would notice a message up to 1 ms late | None, until a card can measure both |
