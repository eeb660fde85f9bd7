# The journal

One file for each decision: the problem, the options with their numbers, and what went wrong on the way.
Each number is from the day of its entry, so a later entry may improve on it. Older commits use
[other names](renaming.md) for many things.

## Broadcasting revokes and failures

| | |
|---|---|
| [agent](agent.md) | Why each node runs a daemon, and why it opens the ranks' connections |
| [overlay](overlay.md) | Random rings against the binomial graph, and what a storm of revokes costs |
| [tree-and-flood](tree-and-flood.md) | Reliable broadcast down a tree first, with a flood behind it |
| [many-groups](many-groups.md) | Congestion collapse when 128 groups are revoked, and links that batch under load |
| [waking](waking.md) | Waking and scheduling a node's ranks once a notice has arrived |
| [wake-up-priority](wake-up-priority.md) | Scheduling priorities of the agent and of the ranks that it wakes |
| [links](links.md) | Reliable datagrams between agents, and why not TCP |
| [group-identity](group-identity.md) | Context ids with epochs, so that a late notice is harmless and memory is bounded |

## Failure detection, membership and agreement

| | |
|---|---|
| [death-signal](death-signal.md) | The earliest sign that a rank has died |
| [detector](detector.md) | The failure detector, compared with a ring and with SWIM |
| [blame](blame.md) | Fault localisation: telling a bad port from a bad pair, and both from a bad network |
| [full-ports](full-ports.md) | Telling a port that the job keeps full from a bad one, by holding traffic back |
| [last-resort](last-resort.md) | Leaving out a few nodes for several bad paths, and timing waits by the blocked call |
| [limits](limits.md) | Losses that no runtime can prevent, with the proofs and the attempts to refute them |
| [majority](majority.md) | Eviction by Paxos, and which nodes count towards the quorum |
| [moving-ranks](moving-ranks.md) | One check before a drain, a hand-over or an exclusion, which passes over the hosts that fail it |
| [input-rules](input-rules.md) | The exact rules for added inputs, and for what a moved rank is shown |
| [own-views](own-views.md) | Hiding other nodes' entries on a host's own disk, and knowing what was staged on a host that has gone |
| [joining](joining.md) | Letting a machine into a running job as a new node: the design, what its models rule out, and what building it decided |
| [saved-acceptor-state](saved-acceptor-state.md) | A leave notice on behalf of a killed agent, so that a job of two nodes survives it |
| [lease-grants](lease-grants.md) | Who grants a lease, so that no node is evicted while it can hold one |
| [leases](leases.md) | Stopping a node's processes while it cannot know that it is still in the job |
| [cold-paths](cold-paths.md) | Keepalives, to evict in time on a network that forgets idle peers |
| [node-loss](node-loss.md) | Testing node loss on real processes |
| [agreement](agreement.md) | Uniform agree and shrink |
| [completed-collectives](completed-collectives.md) | Why a death does not fail a collective that the dead rank had finished |
| [one-recovery](one-recovery.md) | Logical ids, and one protocol for a restart, a rollback and the job's end |
| [after-the-crash](after-the-crash.md) | Recovery latency: from a crash to a working communicator |

## Messages

| | |
|---|---|
| [data-links](data-links.md) | Shared memory and TCP between ranks that may die at any instruction |
| [single-copy](single-copy.md) | Cross-memory attach within a node, and from what message size |
| [halo-exchange](halo-exchange.md) | What a halo exchange costs within a node |
| [checksums](checksums.md) | Catching corruption that TCP misses, and telling when it is a bad port |
| [libfabric](libfabric.md) | Running on a fabric without trusting it to report faults |
| [fabric-zero-copy](fabric-zero-copy.md) | Long messages by RDMA, and taking a buffer back from a card |
| [fabric-queue-size](fabric-queue-size.md) | A completion queue of one size for any job, which no number of peers overflows |
| [fabric-checkpoints](fabric-checkpoints.md) | Saving and restoring a rank whose libraries keep an RDMA device open |
| [flow-control](flow-control.md) | Eager and rendezvous sends, and bounding the unexpected queue |
| [waiting](waiting.md) | When to spin, yield and sleep |
| [biased-lock](biased-lock.md) | A lock that costs next to nothing while only one thread calls MPI |
| [idle-cores](idle-cores.md) | Two ranks that share a core beside an idle one |
| [engine-seam](engine-seam.md) | Running the engine on fake links |
| [collectives](collectives.md) | Schedules, and the choice of algorithms |
| [collective-signatures](collective-signatures.md) | Why a collective cannot succeed with wrong data when its ranks disagree |
| [shared-reductions](shared-reductions.md) | Short allreduces in a node's shared memory |
| [node-memory](node-memory.md) | Collectives in a node's shared memory |
| [reduction-order](reduction-order.md) | Bitwise reproducible reductions, wherever the ranks run and on any number of cores |
| [communicator-creation](communicator-creation.md) | Creating a communicator while its members fail |
| [api-table](api-table.md) | Generating the MPI entry points from one table |
| [fortran](fortran.md) | Three Fortran interfaces over the same functions |
| [open-mpi](open-mpi.md) | Running binaries that were built for Open MPI |
| [mpi-4-and-the-standard-abi](mpi-4-and-the-standard-abi.md) | The rest of MPI 4.1 from the table, and MPI 5's ABI from Open MPI's front end |
| [one-sided](one-sided.md) | Windows: progress at a target that computes, and what a death does to them |
| [file-io](file-io.md) | How collective file access and the shared pointer work, and why not as in ROMIO |
| [corners](corners.md) | The slow corners of MPI, and crashes on shared cores |

## Recovery

| | |
|---|---|
| [recovery-interface](recovery-interface.md) | The design of `tocsin/recovery.h` |
| [revoke-on-death](revoke-on-death.md) | Bringing every rank to `tocsin_recover`, with one notice |
| [repair](repair.md) | Replacing dead ranks |
| [crashing-nodes](crashing-nodes.md) | Excluding a node on which ranks keep dying, but not for a bug or for random kills |
| [checkpoints](checkpoints.md) | Replicas in memory, two-phase commit, and flushing to disk |
| [erasure-coding](erasure-coding.md) | Parity across nodes against striping and copies; reused buffers; LZ4; memory limits |
| [store-data-path](store-data-path.md) | A worker for each core, each byte sent once, and only what has changed |
| [zero-copy-send](zero-copy-send.md) | Fewer passes over memory on the way from a shard to its parity |
| [checkpoint-faults](checkpoint-faults.md) | Checkpoints over lossy links, on stalled disks and in crash loops |
| [histories](histories.md) | Voiding the versions that a job has gone back past |
| [goodput](goodput.md) | Where the time goes under frequent faults, and what 88% would take |
| [table-of-hosts](table-of-hosts.md) | What the launcher knows of each host through a run, and what shows that one has restarted |
| [preemption](preemption.md) | How hosts that get notice together leave with one checkpoint and one rollback |
| [stacks](stacks.md) | How `tocsin stacks` finds where each rank is |
| [hung-and-slow-jobs](hung-and-slow-jobs.md) | What counts as a hang, and which host is slow |
| [checkpoint-interval](checkpoint-interval.md) | What a checkpoint costs, and how often `auto` takes one |
| [checkpoint-round](checkpoint-round.md) | The steps of a protected job's checkpoint as a state machine, and its simulation |
| [fallback-checkpoints](fallback-checkpoints.md) | Keeping a checkpoint from before a hang |
| [disk-majorities](disk-majorities.md) | Keeping a disk that was left behind from passing its version off as the newest |
| [accounts](accounts.md) | Counting what faults, checkpoints, slow hosts and watching cost a run, through all its jobs |
| [racks](racks.md) | Keeping parity out of a rack, and what that costs |
| [waiting-for-racks](waiting-for-racks.md) | Keeping silent hosts that hold the checkpoint, replacing those that restart, and SIGTERM during such a wait |
| [salvage](salvage.md) | What nodes without a majority may write before they exit, and why a job without a folder writes nothing |
| [generated-store](generated-store.md) | Generated histories of the store |
| [folder-tier](folder-tier.md) | Protecting a job that fills its nodes, by images that go straight to the checkpoint folder |
| [delta-flushes](delta-flushes.md) | Why every flush is written whole, after 0.3.0 wrote only what had changed |
| [memory-limits](memory-limits.md) | Leaving the ranks room to grow, and to come back in a rollback |
| [one-copy](one-copy.md) | One copy in memory, and copies that the kernel may take |
| [run-identity](run-identity.md) | Which commands are the same run, and why a finished one is an error |
| [undo-records-beside-files](undo-records-beside-files.md) | Why undo records left `--checkpoint-dir`, and how a resume knows that they fit its checkpoint |
| [upgrades](upgrades.md) | Resuming a run after an upgrade, by handing over to a copy of the build that began it |
| [kept-code](kept-code.md) | Resuming a run after its libraries have been updated, from copies in its folder |
| [folder-locks](folder-locks.md) | One job in a checkpoint folder, by a lock that does not outlast it |
| [client-caches](client-caches.md) | Why the tracer neither trusts nor fills an NFS client's caches |
| [nfs-delegations](nfs-delegations.md) | Why a rollback on NFS 4 waits for a dead client's lease |
| [whole-job-checkpoints](whole-job-checkpoints.md) | Parking every rank without draining a link, and stopping, resuming and draining a job |
| [departures](departures.md) | Nodes that leave in turns, while the newest version stays whole |
| [process-images](process-images.md) | Saving a whole process without privilege: interrupted calls, thread ids and clocks |
| [where-the-time-goes](where-the-time-goes.md) | Each phase of a checkpoint and of a rollback at 38,400 ranks, beside the hardware's limits |
| [packing](packing.md) | Packing images, and keeping the blocks that do not change once |
| [shard-plan](shard-plan.md) | One plan for where each shard goes, in place of five tiers |
| [one-pass](one-pass.md) | A shard's checksum from those of its units, so that each byte is hashed once |
| [image-copies](image-copies.md) | Copying an image at the speed of memory |
| [known-ids](known-ids.md) | One pid, start time and processor time for each process, and one clock for each family |
| [pool-memory](pool-memory.md) | Letting forked workers share their pages again after a rollback |
| [wrappers](wrappers.md) | Saving a wrapper script, and all that it has started, with its rank |
| [process-pools](process-pools.md) | Saving locks, shared memory and the workers that a rank has forked |
| [rollback-speed](rollback-speed.md) | Checking and loading an image in one pass, and sparing the tracer |
| [left-folders](left-folders.md) | Leaving a folder in place in a rollback, hidden from the job, since others may use it |
| [full-disks](full-disks.md) | Making a protected job wait for room, since few programs check their writes |
| [proving-whose-bytes](proving-whose-bytes.md) | Hashing each write, so that an undo destroys only the job's own bytes |
| [cutting-without-a-lease](cutting-without-a-lease.md) | Moving a file aside while an undo cuts it, so that no line is lost and `tail -f` goes on |
| [covered-writes](covered-writes.md) | Writes that destroy nothing, and so need not stop for the tracer |
| [write-behind](write-behind.md) | Sparing a full node's ranks the wait for their parity |
| [fixed-cost](fixed-cost.md) | Why a checkpoint of 512 nodes took longer for each |
| [held-folders](held-folders.md) | Hosts that share no lock and no clock, and fewer syncs |
| [calls-by-path](calls-by-path.md) | What the tracer does for each `open`, `mkdir` and `stat`, and why failing such calls in the rank was taken back |
| [rewrites-and-shared-files](rewrites-and-shared-files.md) | Headers and parts of a shared file that need not stop, and what real writers spend their time on |
| [new-files](new-files.md) | Making many small files with few stops and syncs |
| [shared-turns](shared-turns.md) | Creating, renaming and removing files with few calls to a file server |
| [watching-files](watching-files.md) | Seeing every change to a file before it happens, and what that costs |
| [undo-log](undo-log.md) | Where undo records live, one order for all nodes, and fencing a writer that may wake |
| [sharing-the-undo](sharing-the-undo.md) | Sharing a rollback's undo among the nodes |
| [harmless-calls](harmless-calls.md) | Calls that may land after their node is lost |
| [same-files](same-files.md) | Proving that an input is the one that the job has read, and who owns a file on a host's own disk |
| [output-checksums](output-checksums.md) | Comparing outputs between runs |
| [closed-outputs](closed-outputs.md) | Packing the states of closed outputs once, and hosts that share only their doubts at a resume |
| [carried-files](carried-files.md) | Carrying what a node has written on its host's own disk |
| [asking-slurm](asking-slurm.md) | Questions to the controller, the signals of the default plug-in, and what follows a requeue |
| [await](await.md) | When a file can no longer go back, and how `tocsin await` learns it without asking the job |
| [lustre-and-gpfs](lustre-and-gpfs.md) | The code against what Lustre and GPFS document |
| [flood-model](flood-model.md) | An example that is bitwise reproducible on any number of ranks |
| [gone-inputs](gone-inputs.md) | Work that is done again after somebody has taken away a file that it had read or listed |
| [readers-and-archivers](readers-and-archivers.md) | Outputs that others read, lock or take away |
| [resuming-after-a-lost-majority](resuming-after-a-lost-majority.md) | Going on from the folder, with nobody awake |

## Running a job

| | |
|---|---|
| [start-up](start-up.md) | Bootstrap: how nodes find each other and agree on a job id |
| [launching](launching.md) | Starting by ssh and Slurm, without the job depending on its launcher |
| [slurm-lammps](slurm-lammps.md) | LAMMPS under the shipped batch script, through a reboot, two losses of power and four time limits |
| [slots-and-programs](slots-and-programs.md) | Uneven slots, `a : b`, and the flags of other launchers |
| [placement](placement.md) | Whether and how to bind ranks to cores |
| [same-code](same-code.md) | Running the original build in a replacement, after the program was rebuilt |
| [stalled-files](stalled-files.md) | Keeping file-system calls off the agent's event loop |
| [status](status.md) | Querying a job that may be unhealthy, and reports from its event log |
| [old-systems](old-systems.md) | One archive for old C libraries and kernels, and modules for any Fortran compiler |
| [job-end](job-end.md) | Termination: one exit status, with no root to collect it |
| [job-steps](job-steps.md) | A script of several steps, through requeues |
| [script-of-steps](script-of-steps.md) | Making a script that runs again leave the bytes of the plain script |
| [requeueing](requeueing.md) | Having Slurm run a job again |

## Checking and measuring

| | |
|---|---|
| [history-checker](history-checker.md) | A black-box checker of recorded histories against the promises |
| [gray-failure-checker](gray-failure-checker.md) | Injecting partial faults of ports, paths and disks, and how version 0.1 fared |
| [power-cuts](power-cuts.md) | 288 jobs through power cuts, lost nodes, and old and empty disks |
| [security](security.md) | Fuzzing, attacks and ThreadSanitizer |
| [applications](applications.md) | Running third-party applications |
| [other-peoples-tests](other-peoples-tests.md) | The results of those applications and of other projects' test suites |
| [first-use](first-use.md) | Version 0.3 as a new user meets it: installing, ROMS under Slurm, a coupled job and mpi4py's suite |
| [real-machines](real-machines.md) | The first runs on separate machines |
| [target-shape](target-shape.md) | 38,400 ranks on 300 machines, and machines that are 60% full |
| [scale](scale.md) | Where a crash's latency goes on up to 128 machines |
| [baseline](baseline.md) | The commit that later performance is measured against |
| [measuring-0.4](measuring-0.4.md) | Every run behind the figures of version 0.4.0 |
| [measuring-real-programs](measuring-real-programs.md) | Against their own MPI, with ADIOS2, on NFS, and on full nodes |
| [fault-free](fault-free.md) | Performance while nothing fails, against MPICH and Open MPI |
| [generated-file-jobs](generated-file-jobs.md) | The same random calls on files, unprotected, protected and under faults |
| [generated-processes](generated-processes.md) | The same random family of processes, unprotected, saved and restored |
| [closed-list](closed-list.md) | What of a process is saved, and how the rest is noticed |
| [cost-of-fixes](cost-of-fixes.md) | What the fixes in `bugs/` cost together, on the hot paths |
| [gate](gate.md) | A short gate, and a campaign |

## Records

| | |
|---|---|
| [bug-hunt-after-2543c105](bug-hunt-after-2543c105.md) | What testers found in the release candidate and in its fixes, and what is still unchecked |
| [bugs-found](bugs-found.md) | Bugs, by how they were found, each with its test |
| [bugs/](bugs) | One page for each bug since then: how it showed, its cause, the fix, its test and its cost |
| [suspicions/](suspicions) | Bugs that were suspected, and the verdict on each |
| [reviews](reviews.md) | Reviews of the runtime, of the MPI library and of first use |
| [checks/](checks) | Checks of the promises with real programs and real faults, each at a commit |
| [release-check-0.4](release-check-0.4.md) | Three real applications through faults, what earlier releases have stored, and each way to install |
| [checkpoints-against-0.2](checkpoints-against-0.2.md) | The pause, the confirmation and the rollback, on an idle machine |
| [changed-tests](changed-tests.md) | Whether the tests that were changed are as strict, and what the others had stopped reaching |
| [promise-check-0.4](promise-check-0.4.md) | The promises of 0.4.0, checked from outside through 5,687 faults |
| [check-of-gone-inputs](check-of-gone-inputs.md) | LAMMPS, OpenFOAM and a Python model through faults, while an archiver takes their output |
| [earlier-checks](earlier-checks.md) | The history checker's runs before release 0.2.0, and the search for planted bugs |
| [renaming](renaming.md) | Why the names changed after version 0.1, with a table of old and new |
| [goals-0.4](goals-0.4.md) | Each goal of version 0.4 beside its figure |
| [growth-with-the-job](growth-with-the-job.md) | Which of a node's costs grew with the job, and which still do |
| [scale-0.4](scale-0.4.md) | Full nodes, and 300 machines, for version 0.4 |
| [measuring-0.3](measuring-0.3.md) | The figures of version 0.3 on one machine |
| [machines-0.3](machines-0.3.md) | Those on separate machines |
