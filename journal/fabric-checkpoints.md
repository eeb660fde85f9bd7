# Checkpoints of a rank that uses RDMA

A checkpoint closed the libfabric endpoint and opened another, and on the `tcp` provider that left nothing behind. The first verbs device that a
protected job met was the kernel's soft-RoCE, in emulated machines. The job ended at its first checkpoint. **No hardware has been tried**, so what follows about
doorbell pages, EFA and Slingshot comes from their sources.

## What outlives the endpoint

| Library | What it keeps | Until |
|---|---|---|
| librdmacm | Each device open, with its event descriptor and, on real cards, mapped doorbell pages | The process ends, even if the library is unloaded |
| libibverbs | Its list of devices, with their GUIDs | It is unloaded, which its own drivers prevent |
| libfabric | The host's interfaces and addresses. EFA also keeps its device open | It is unloaded |

## Options

| Option | Verdict |
|---|---|
| Unload the libraries at every checkpoint, and close what is left | Not built. The image would need no exclusions. But every rank would load libfabric from a file server at every checkpoint (0.33 s here), and leak librdmacm's contexts each time |
| Keep the endpoint open, and leave all that is the provider's out of the image | Not built. It would spare the reconnection. But nothing tells which sockets, threads and heap blocks are the provider's, and its buffers would be in every image |
| Load a new copy with `dlmopen` after a restore | Not built. A process has 16 namespaces, and each restore would take one |
| **Close the endpoint, leave the devices out, and load afresh only in a restored rank** | Chosen. The running process pays nearly nothing new |

A descriptor is taken for libfabric's only if it names a network device and also appeared while we were opening an endpoint. The name alone would hide a
program's own use of verbs. The time alone would hide a GPU that another thread opened just then.

## What went wrong

- **We believed that libibverbs could stay loaded,** since it lists the devices again whenever it is asked. Restores on the same host worked. A rank that moved got
  "No data available" from `fi_domain`: libibverbs takes a device of the same name and index for the old one, and keeps its GUID. Its drivers are now unloaded too.
  The test therefore moves a rank, and counts each rank's connections, since the card's counters rose all the same.
- **Ranks died in `fi_close`,** in three runs of three under steady traffic. We got no backtrace. RxM's `rxm_close_conn` frees the connection's endpoint, then handles the
  completions that were left, and each of those posts its buffer to that endpoint again. Reading the queue first would only narrow the race, and the same path runs when a peer dies.
  With `FI_OFI_RXM_USE_SRX=1` the buffers go to a queue that outlives the connections, and no rank has died since.
- **The second checkpoint of a node was 96 MiB,** against 6 for the first. RxM's freed pools had stayed in the heap, and the shared queue has 4,096 buffers by default.
  The queue now has 512, and the heap is trimmed when the endpoint has been closed. The two were not measured apart.
- **The test in emulated machines is not sure on an overloaded host.** With about two busy processes for each core it passed three times, in 116 to 128 s. With three or four, a guest
  stalled for over 3 s in one run of three, and was evicted. So it runs only with `--full`, and a stand-in provider covers the restore in every run.

## Leaving the endpoint open, on a second look

**Not built.** Each checkpoint used to free and pin up to 256 MiB of completion queue. That is [now 0.5 MiB](fabric-queue-size.md). What a checkpoint still pays is to register
about 25 MiB of buffers again, and to reconnect each pair while TCP carries its messages.

The design that we would build:

1. At the safe point, wait for this rank's reads to end, withdraw the keys of its send buffers, and empty the cache of registrations, so that no page of the program is pinned.
   If a read does not end, close the endpoint as today.
2. Give libfabric, libibverbs and their drivers a heap of their own, and record the descriptors that they open. Leave both out of the image.
3. A process that was saved goes on with its endpoint. A restored one drops its pointers without a call, loads the libraries afresh, and sends each peer a new hello, as today.

Step 1 and the hello exist in all but name. These stand in the way of the rest:

| Obstacle | Why it matters |
|---|---|
| The card goes on writing to RxM's receive buffers and to the completion queue while the threads are parked, since peers stop at different moments | Those are ordinary heap blocks. Pages that are lent to the store must not change until it has summed and encoded them, so a write could spoil a confirmed checkpoint |
| No interface lists a provider's blocks | A heap of their own means replacing `malloc` for a set of libraries that differs on each site, and that also free blocks which the C library has allocated for them |
| A restored rank must unload libfabric to see its new host's card, and unloading runs destructors that walk that heap | With the heap left out they crash. With the heap saved, they run on a domain that is still open, on a card that is gone |
| Not unloading needs `dlmopen`, or a copy under another name | A process has 16 namespaces, and each restore that a checkpoint builds on would leak a copy of the libraries. Memory must stay bounded however often a fault repeats |

Soft-RoCE could not show such a change to be safe either: its driver has no doorbell pages, and keeps its queues in the kernel's memory.

## What it costs

- Each restore that a later checkpoint builds on leaks librdmacm's contexts, and leaves the old doorbell pages reserved.
- A program that links libfabric or libibverbs itself stays on TCP after a restore.
- A card without shared receive queues needs `FI_OFI_RXM_USE_SRX=0`, and then has the crash.
