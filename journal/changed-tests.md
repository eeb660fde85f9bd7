# Reviews of changed tests

A fault test may be replaced only if it was itself wrong, and only by one as strict. Somebody who had made
none of the changes read `git diff 2870040 -- tests sim models` with that in mind. A second reader, who had
made none either, reviewed the last three rows.

The edits were mostly sound. What had been lost was in tests that **nobody had edited**: the runtime had gained
an easier path, and they took it and went on passing.

## Two tests of `--protect` that demanded more than is promised
Neither had failed. The loss of nodes with no proof of death ran a program that changes files by path, for which promise 19 lets the job end;
that case now writes through open files, and the proved case is unchanged. The test that an obstacle is named once now ignores the report of a
10 s wait, which promise 16 requires on a slow machine. The tests of `--protect` are also skipped under sanitizers, since its ranks are traced.

## A parted offset is refused only once it has been used
`test_a_resume_that_would_part_an_offset_is_refused_before_the_undo` had a job that never used its descriptor, and [to refuse that was a bug](bugs/offset-moved-by-job-or-caller.md).
Its job now writes there before the checkpoint; the checks are the same. `test_an_offset_may_be_parted_until_the_job_uses_it` has the old workload.

## With the first fixes of 0.3.1

A model that had not made the change read each.

| Test | Was the old one wrong? | As strict? |
|---|---|---|
| `typed_calls.cpp`, `invalid_arguments` | Yes: it demanded success behind a relay that had truncated the data | Stricter |
| `test_a_new_child_may_get_the_old_pid_of_the_program` | Yes: it waited for two processes to show one pid | Stricter |
| `test_ranks_that_outgrow_even_one_copy…` | Yes: it demanded that the job end | Yes, and it adds the recovery |
| `test_protect_resume_writes.py`, now `test_protect_flushes.py` | Outdated: it waited for flushes of changes | Its power cut had one rank in place of two. That was put back |
| `part_delta_test.cpp`, removed | Outdated: the writer is gone | The reader's cases of a cut or missing base had been dropped. They were put back, on a folder that 0.3.0 wrote |
| `test_no_flush_is_confirmed_while…` | Its set-up was outdated, since the checkpoint now follows the hosts | Yes |
| `test_a_file_that_loses_its_last_link_as_it_is_written` | No, but a small file is now copied, and no longer takes that path | Yes, with a large file |
| `test_signals_programs_caches_and_outputs_may_appear` | It demanded that a resume pass over an empty file that was looked for once, which can be a switch | **No.** That is now a refusal, with its step in the changes |
| The tests of hidden common blocks in `test_fortran.py` | Outdated: `mpifort` now leaves out their flag | Yes. They pass it in a response file |
| The node of `tests/snapshot/files` | Its set-up was outdated: it counted as the only host, and hosts are no longer counted | Yes. No assertion changed. Nobody else has read this one |
| `storing.begin_checkpoint` | Yes: it read the log before the job had formed | Yes |
| `tests/known_bugs` | | Stricter: a case that is no race fails the run once it is cured |

The change to `sim/checkpoints/model_store.cpp` follows the real store, and excuses nothing more.

## The first review

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| 8c9a522: killing a local node leaves its `mpiexec` to prove the death | Not edited | **No.** 18 tests no longer met the detector or a majority vote | Each also runs with `mpiexec` stopped (`either_loss`) |
| 8c9a522: `test_leftovers.py` demands that a daemon goes too | Outdated | Stricter, but **nothing there needed the kill guards** any more | A test kills `mpiexec` and the agents together |
| 8c9a522: an agent alone is killed; `mpiexec` is one of a node's processes | Outdated | Yes. The history's kill left `mpiexec` a moment to send a leave notice | It is stopped first |
| 996f9e3: a new kind of simulated fault; a narrower excuse for a tie; three flaws for the model | No | Stricter, but each seed draws other faults, and fewer of the old kinds | 200 seeds in place of 160; 2,000 passed with the old list |
| 1356b94, **after it failed**: the budget for idle traffic | Partly: for the same 15.8 datagrams a second, its limit was 16 or 17 by the seed. But it failed because path keepalives add 0.48 | **No.** The total rose on purpose, and the new allowance was twice the need. No fault or promise is involved | A test holds the keepalives to 0.5. The old total is not restored |
| 509bf5a: a shrunk group's shared-memory reduction is set up at once | No; `shared_reductions.cpp` gained a case | There, yes. **Not in `completed_collectives.cpp`**, where 7 rounds of 8 now reduced in shared memory | It also runs on duplicates |
| cbb1d70: `sender_dies_midway` forbids single-copy transfers; `cma_table_test.cpp` | Yes: a receiver may now finish alone | Yes, but three other faults in mid-transfer no longer met a stream within a node | They also run without single-copy transfers |
| 580f8e7, **after it failed**: `after_matching_a_wildcard` | Yes, likewise. The success was right | Yes | |
| e162f28: four tests of repair expect 3, and not 137 or 1 | No: the rule changed, to another fair reading of "the first failure" | Yes: exact statuses, and the cause is named. The rule's other half had no test | It has one |
| 6c11963, **after it hung**: wait for the rank before freezing | Yes: it hung before its fault, on an agent in `vfork` | Yes | |
| bd54042: the history's new shapes | No | Yes, except that no job ended within 1 s of a cut any more | Half of them may again (463156c, below) |
| bd54042, **after it failed**: no "no majority" between two nodes | Yes: the lower of two is a majority | Yes; larger jobs are as before | |
| 50ff4e4, **after it failed**: wait until killed threads are gone | Yes: it restarted nodes that had not yet died | Yes | |
| d9e4177, **after a test failed**: no `-fsanitize=vptr` | The report was false: that check needs a descriptor | **No.** It was dropped everywhere | Back for all but the agent's layers. A suppression file did not silence it |
| b5d77ba: a quarter of the sanitized job tests under 4 cores | No | **No**, on such machines, which say so. All still run optimised | Left, for the sake of their time |
| 0512992, 8010763 (**after it failed**): a null status, aliased buffers and sums of bytes are allowed | Outdated; MPI leaves erroneous calls open | Yes: `lenient_usage.cpp` checks the results. No fault is involved | |
| 77009da: the checks of collectives pass over a group that exists in two sizes | Yes: they crashed on it | Yes: *one job* fails every such record | |
| Reclaim requests name members; 12 cores in the schedule simulator; a node that cannot receive, in 5 s; planted bugs moved; a message reworded | Outdated | Yes, or stricter | |
| 463156c: the history stops a killed node's `mpiexec` first, and draws the network conditions at a job's end from another random stream | Not wrong, but lax: it never ended right after a cut. The proof that it feared came in 0 of 16 kills, as with the stop | The stop, yes, though no seed of CI draws that fault. **The random stream, no.** The odds are the same, but seeds 2 and 3 lost their last cut, and libfabric had no other | Those seeds also run with a bad network at the end, and draw the same cuts as before |
| 872c9a5, **after it failed**: a barrier before the revoke in `recovery_misuse.c` | Yes: a revoke may end a restore that another rank has left. On 2 cores, 22 runs of 300 failed, all with `MPIX_ERR_REVOKED` | Yes: the same expectations, and 300 of 300 pass. The revoke still finds ranks in the old barrier: it ended only 19 of 1,200 calls of the new one | |
| 866a829, **after it failed**: `broken_links.cpp` skips a socket that has been closed | Yes. With 2 ms before each reset, 12 runs of 39 failed, all with `EBADF` on a socket that libfabric's own thread had closed. The failure in CI did not record its `errno` | Yes: only `EBADF` is excused, and a skip does not count towards the 24 resets. With that delay 33 of 33 pass, with 52 to 60 resets (54 to 62 in the old runs that passed). On TCP, 44 to 50 against 45 to 49 | |
| 2487d01, cdf00d1, 9477c24, 01e6d31: new cases in `checkpoints.cpp`, `hangs.cpp` and the tests of status and report; a wait registry in a fuzzer | No | Yes. Only additions: `bug=` still raises SIGILL, and the old hang cases still run at `MPI_THREAD_SINGLE` | |

## Placing blame for network faults

Reviewed by a reader who had made none of these changes.

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| ab536ba, 27809ae: the simulator's scenarios, the job tests and the history set `--outage-timeout 60s` | Outdated: the default rose | Yes: no assertion changed, and the default has a test at 295 s and 310 s, though only in the simulator | |
| fff3def, **after it failed**: `AControlLinkThatStaysCutCostsOneEnd` became two tests | Yes: it demanded an eviction, where promise 7 also allows reconnecting and 15 says "at most" one | Stricter. On the same cut the message must now arrive once, with nobody evicted. The old assertions and the 20 s stay for a cut that a data link needs | |
| fff3def: `broken_link_test.cpp` says when a stall began, and no longer that it ended | Outdated | Yes: the same times and the same losses | |
| fff3def, **after it failed**: `RingWorkload::stall_of` leaves out a link to an evicted node | Yes: nobody waits on such a link. The workload kept it for up to a second, until its next step | Yes: that second alone is excused, and only once the node itself has seen the eviction | |
| fff3def: `tcp_link_test.cpp` passes a clock to `on_tick` | Outdated | Yes: the same steps, seeds and assertions | |
| fff3def: the simulator's runs with arbitrary faults also draw `degrade_paths` | No | **No.** It is one kind of 14, so the old kinds are drawn a little less often | 240 seeds in place of 200 |
| fff3def: a packet may name a relay | Not edited | **No.** The test of the longest header no longer built the longest | It names a relay, and still fits |

## Checkpoints on bad links and disks

Reviewed by a reader who had made none of these changes.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 386f05a: `shard_test.cpp` and two fuzzers name no frame by number | Outdated: frames have none | Stricter: the decoder's offset is checked, and so is the value of an acknowledgement |
| ad8ca2d: `TheCauseOfAFailedFlushOutlastsItsConsequences` drives the root, and no longer merges two watermarks | Outdated: only the root writes that watermark, once, so there are no two to merge | Yes: the same two failures, and the cause must win |
| 76a086f: the test of a kill in a write looks at every thread's descriptors; `folder_test.cpp` passes a table | Outdated: the files are no longer in the first thread's table | Yes: it must still catch an unnamed file open |

## Reductions, the recovery communicator, and two checks of gray failures

Reviewed by a reader who had made none of these changes.

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| fc5ff58: `schedule_simulator.hpp` passes nodes; `fuzz/frames.cpp` gives an initial layout | Outdated | Yes. The fuzzer builds, and ran 42,000 inputs | |
| 0432023: the history's client turns off the revoke on a death | Outdated: the default changed | Yes: it tests what it did. Since cb26a34, half of the gray jobs keep the default | |
| 3c150e2: `priority_test.cpp`, the count of sums in `test_deaths.py` | Yes: they could not fail | Stricter. Without the privilege, the first now says that it skips | |
| 3c150e2: `test_flood_faults.py` holds a repair open and kills in it | Lax | Stricter: the stopped ranks and the event log prove where that kill fell. The random bursts are as they were, and prove only that the answer is right | |
| c8c7bb6: more descriptors for an agent, after healthy ones had reached 90% of the bound | Yes: promise 16 names no figure, and a socket for each link being dialled is bounded | **No.** Ranks got the allowance too, and every agent got that of a node with half of all ranks: 512 where 62 can be used, at 32 nodes | Each agent is allowed the dials of its own ranks, and ranks have the first bound again. The peak in 40 faults was 65% |
| 0420a26, 184b5df, **after it failed**: errors are excused where promise 17 or an outage ends the job | Yes: 17 lets the job end, and 15 ends the wait for a last copy | **No.** Any code from `tocsin_recover` passed, and `TOCSIN_ERR_LOST` from any call | A changed program excuses `TOCSIN_ERR_SYSTEM` alone. An outage excuses a restore that finds the checkpoint lost, and three codes from `tocsin_recover`. 12 such ends passed |

`test_the_recovery_module_has_all_that_its_header_has`, which has no fault in it, failed on an info key in a comment of the header. It
now ignores the comments of both files, so a name that the module only mentions no longer counts.

## Exclusions in a storm, and three tests that were tightened

Reviewed by a reader who had made none of these changes.

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| 17cdaed: `test_random_kills_with_no_checkpoint_in_between_do_not_end_the_job` bounds the exclusions in force, where it bounded all ever made | No. The rule now allows more, but this storm needs none: 28 runs of 28 made one exclusion and lifted none | **No.** Healthy nodes could be excluded in turn without end. And two nodes that lifted the same exclusion would count as two lifts | The old assertion is back |
| d7a1853, **after it failed**: `test_fortran.py` ignores comments | Yes: it took an info key in a comment for a function. That key is the only name that it no longer demands | Stricter. With each of the 25 names commented out of the module in turn, the old comparison noticed none, and the new one all | |
| 8575218: `gray/memory.py` allows each agent the dials of its own ranks | Lax | Stricter: 2k(n − k) never exceeds the old n²/2, and ranks get none of it. The bounds on growth are the same | |
| 8575218: `gray/trial.py` excuses only the errors that the cause explains | Lax | Stricter: all that it excuses was excused before. The excuse still covers the whole job, and not only its last fault | |

## Keeping a job's code

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| c67fb1c: the program that cannot be started again loses its permission to execute, and is no longer removed | Outdated: promise 17 has a removed program run again | Yes: `execve` still fails, and the assertions are the same. Removal has a test of its own | |
| c67fb1c: `test_layers.py` knows `audit` | Outdated | Yes: it may include only `base` | |

## A race that no test reached

Since 7d21dc1 an agent wakes nobody for the revoke of a group that it does not know. But a rank can make a group
and fall asleep in it before its agent has read that the creation began. Stopping the agent does not force that,
since it reads all its sockets before it acts. `unread_creation.cpp` puts 150 other requests first, of which the
agent reads 64 in each iteration of its loop. It also takes away the rank's periodic wake-up, which would hide a lost wake-up after 200 ms.

## Do the new tests catch bugs?

| Bug planted | The older tests | The new ones |
|---|---|---|
| No wake-up after a late `CreationBegan` | | Hang, 5 runs of 5. Without the bug, 32 of 32 pass on two cores |
| A refused probe counts as an answer | `test_all_programs_of_a_node_are_killed` passes, 2 of 2 | Its unproved half fails, 2 of 2 |
| A kill guard kills nobody | The kills in `test_leftovers.py` pass, 10 of 10 | Fail, 6 of 6 |

## Three races, the test network, and a wait that spans two faults

Reviewed by a reader who had made none of these changes. Another reader checked the tightening in the first row (the last row).

| Change | Was the old test wrong? | As strict? | What we did |
|---|---|---|---|
| e30c358, **after it failed**: the firewall's second cut waits until the nodes hear each other | Yes. Both cuts of 2.5 s fell within the job's 5.3 s, so they were under 0.3 s apart, where promise 6 says 1 s. No suspicion was cleared between them | **Not quite.** The wait had no limit. It also ended at once if the log showed no suspicion yet, which could only have brought the false failure back | It needs a suspicion from this cut to be cleared, and ends 1 s after the healing at the latest. The wait for progress is as before |
| e30c358, **after it failed**: the full disk counts failed flushes from when the ballast fits | Yes: failures from an earlier try met the count, so the last good version was read too soon | Stricter: three more failures, and the same assertions | |
| e30c358, **after it failed**: under the sanitizers, dying ranks get SIGILL in place of SIGSEGV or SIGBUS | Yes: the report was of the injected signal | Yes: the same draws, and the runtime treats the three alike. Optimized builds keep both, and a real SIGSEGV is still reported | |
| cf2168c: the test network clears `arp_ignore` | Its setup was: no host could reach the router | Yes: no fault or assertion changed | |
| 8a77f82, **after it failed**: a refused `nft` transaction is repeated | Yes: the injector had failed, and not the job | Yes: only `EBUSY`, five tries, and the fault's length counts from the try that succeeds | |
| 64d79bc, **after it failed**: an earlier line on standard error may count for a wait | Yes: it demanded a second line for one wait, and promise 16 says once | Yes: the line must follow the start of a wait that the status still shows, and each rounding excludes more. A new event is still demanded | |
| c7c0423: the firewall's wait for a cleared suspicion ends 1 s after the healing | Lax: a runtime that took longer than promise 6's second to clear a suspicion would have passed | Stricter. The cuts and the assertions are the same, and the new condition prolongs the gap only up to that second. In 8 runs of 8, which passed, the 16 gaps were 0.11 to 0.29 s, each with new suspicions that were all cleared. The limit does not cover the wait for progress, which could still make a gap longer, as it always could | Left: `test_nodes_are_cut_off_for_three_seconds_twice` has a fixed gap of 1 s |

## An event that spans two faults

34bd635 changed *no silent wait* **after it failed** (seed 5716162). An event from an earlier fault now counts, if the status still
shows the wait of that node and kind, and the event followed its start. Reviewed by a reader who had not made the change.

**Was the old check wrong? Yes.** Promise 16 says once, and the check demanded an event for each fault. Ten jobs met 50% loss for 10.5 s,
and again 1 s later. 17 s and more into the second fault, 59 of their 60 nodes showed a wait of 28 to 31 s, and each job had
as many events as nodes with a wait. That the failed job did the same is likely, but not shown: its status was never asked for.

**Is the new one as strict? Not quite.** Both versions were given these cases, on a fake cluster:

| During a standstill in the second fault | Old | New |
|---|---|---|
| The wait of the first fault goes on | Fails, wrongly | Passes |
| It has ended, or a new one is in the status but was not logged | Fails | Fails |
| It was never logged, or only by another node, or as another kind | Fails | Fails |
| A wait for a link goes on, but a frozen disk is not reported | Fails | Fails |
| A wait for a disk was left in the status by mistake, and the standstill is not reported | Fails | **Passes** |

Nothing in the history checker demanded that a wait leave the status, so one stale entry could excuse a job's later standstills.
For one run we added that demand: every live node must list no wait within 15 s of the recovery. It held after all 85 faults
that it was applied to ([the tally](../docs/data/verification/gray.log)).

dd18cbf added it as *waits leave the status*, after each fault that logged a wait and did not end the job. Reviewed by a reader who had not
made the change: it removes no demand, and it held all 1,785 times at b4a2b2c. It does delay the next fault until the waits have ended,
so one wait now seldom spans two faults, and that case has lost most of its random coverage.

The fix beside it, bd838d9, only adds a test, which fails without it.

## Views without restarts

A view no longer carries a restart ([why](one-recovery.md)), so the tests that asked for one changed. None had failed.

| Test | Now |
|---|---|
| `ANodeThatMissedViewsCatchesUp` | The three views are made by three extra nodes that leave. The cut, the times and the demands are the same. |
| `AViewThatOnlyTheDeadKnewIsKept` | The view is made by a third node that leaves. It also demands that the survivor had not heard of that view. |
| `ARestartIsOneViewHoweverManyAskForIt` | Gone with its subject. `JobChecker` demands one plan for each generation, in every random run. |
| The random sweep's request for a restart | It crashes ranks of a simulated job, which then restarts or rolls back. So a seed draws another run than before. |
| `Nominations` | Gone with the election |
## A death no longer excuses a whole era's revokes

*No false revoke* skipped every era with a death, once a death could revoke (`--default-revokes`, or `mpi_error_range`). Nearly every
era of a crash history has one. A death now explains a revoke only from the last round that the dead process began. Every case that the old
check examined is examined as before, and `test_revoke_check.py` has four that it skipped and that now fail. The existing seeds keep their
workloads; two of them also run with `--default-revokes`.

Two planted bugs had stopped testing anything:

- **"A revoke reaches derived communicators unasked"** changed a default that the client overrides. It now makes the library ignore the setting.
- **"A minority may evict"** was thought to have been missed because its cut is rare. That guess was wrong: with that cut in every burst, ten minutes of jobs
  still passed. The cut isolated every node, and a node that hears nobody evicts nobody, whatever its quorum. The `no-majority` mix splits the job
  into three sides instead, and its first job caught the bug.

One new bug was dropped. Path tests with a 100-byte block miss a wrong MTU, but 21 such ports were evicted in time all the same, probably because the
spare's stream of replicas stalled.

## A repair in one agreement

Two tests failed when the repair lost its second agreement, because each was built on there being two.

| Test | Was | Now |
|---|---|---|
| `kill_inside_a_repair` | Killed a second rank between the two agreements, after the replacement had started | Kills it inside the one agreement, after the parent has started the replacement and voted. It demands that the same repair mends both deaths. |
| `runs_out_of_groups_halfway` | Left one context id, so that the second was missing after the replacement had started | Leaves none, which is found out after the replacement has started. The demands are the same. |

## The new store, the recovery protocol and the safe point

Reviewed by a reader who had made none of these changes, from every difference under `tests/` and `sim/` since 777ccc2 and a list of the
test names that are gone. Only the two tests of a repair had failed; elsewhere the mechanism under the test was replaced.

| Change | As strict? |
|---|---|
| Views without restarts, above | Yes. The laggard's cut and times are the same, and the view that only the dead knew gains an assertion. `ARestartIsOneView…` and `Nominations` have no subject left |
| A repair in one agreement, above | Yes. The second kill is still certain to fall inside the repair, after a replacement has started, and one repair must now mend both. A death just after the decision is left to the random histories |
| *No false revoke*, above | Stricter: no case that was examined is skipped. But `run.py` now gives its even seeds `--default-revokes`, so an old even seed needs `--default-revokes none` to be repeated |
| b6d0df7: `test_a_checkpoint_in_memory_cannot_be_overwritten` | **No.** A seal held against root and `chmod`; a file's mode does not, and the test gives up root's privilege to pass. It adds that no rank keeps the buffer. What is left against such a write is the checksum at a restore, which the next test checks |
| b6d0df7: `test_a_copy_that_goes_bad_in_memory…` | Stricter: every buffer of the node rots, where before only its own ranks' did |
| b6d0df7: `test_damaged_short_and_stale_copies…` | **Not quite.** Every shard is left one good copy, which is stricter. But the stale part comes from a job of another shape, so it could be refused for that and not for its age. `APartOfAnotherFlushOrNodeIsRefused` has that case as a unit test |
| b6d0df7: `test_an_older_version_is_never_passed_off…` | Yes: every copy of one shard is damaged, and the assertions are the same |
| b6d0df7: `…do_not_pile_up_in_silence` is split in two | Yes: both halves demand the status, every rank's error and a message that names the node |
| b6d0df7: the point of death `seal` is `publish`; `die_in_checkpoint` faults at a block's last byte | Yes: both still fall inside `tocsin_checkpoint`, after its allreduce, and the counts of recoveries prove that the first is reached |
| b6d0df7: the unit tests of the commit, the streams and the server | Yes. Times and assertions are kept. Counts of three replicas gave way to losing every pair of nodes and reading all shards; `Shard.*` to `PartFormatTest`, and `View.*` to `Layout.*`. A broken transfer still gets a tenth of a shard from each connection |
| c272ead deleted four `Engines.*` tests of `try_detach`, and was not listed | Not at first: their subject was gone, and nothing as exact replaced them. `test_posted_unexpected_and_unmatched_transfers_complete_after_a_rollback` now does |
| ec9e55b: `Waits.under_load`, `for_load`, and the simulator's clock starting after the injection | Yes. The first two relax only the new kinds of load, and no older injection takes any time |
| d0f12f0: a descriptor may close while an agent's are listed, **after it failed** | Yes: the helper had raced, and the count of shards is still asserted |

## A wrapped rank's death names its wrapper

*Only the harmed die*, in the protected history, was changed **after it failed** (seeds 7208001 and 7209001). It looked for the pid of each
`death` event among those that were killed. Behind a wrapper the event has the wrapper's pid, and the fault kills its child. Each of the unexplained
deaths was that of a process whose restored pid had been killed, or came within 7 ms of a kill. A kill now also excuses the one wrapper of its victim, and nothing else.
## A store with parity and reused buffers

Buffers are no longer sealed, and a node writes one file where a rank's shard had three ([why](erasure-coding.md)). The tests that
reached into those changed with them. None had failed.

| Test | Now |
|---|---|
| `test_a_checkpoint_in_memory_cannot_be_overwritten` | Demands that no rank keeps a descriptor or a mapping, and that the file cannot be opened for writing. **It is weaker:** a seal also stopped root, and the owner after a `chmod`. A unit test adds that a reader cannot write, and that its buffer is not reused. |
| `test_a_copy_that_goes_bad_in_memory_is_found_out` | Damages every buffer of the node, where it could reach only the ranks' own. The demands are the same. |
| The point of death `seal` | Is `publish`, at the same place: after the allreduce and the copy |
| `test_damaged_short_and_stale_copies_are_passed_over` | The same four kinds of damage, to 8 files of 12, so that most shards keep one good copy |
| `test_an_older_version_is_never_passed_off_as_the_newest` | Damages the same shard, which it finds by its contents |
| `test_checkpoints_that_a_node_cannot_take_do_not_pile_up_in_silence` | A limit on file size no longer touches a buffer that is reused. So one test gives the node too little room for copies, with the old demands, and another lowers that limit before the second buffer is made. |
| The history client's death in a checkpoint | Only the block's last byte is unreadable, since a search for pages of zeros now comes before the copy |
| `BadPort::hold` | Describes the same holdings with a layout. The scenarios are unchanged. |
| `tests/store`, `commit_test.cpp` and three fuzzers | Ported. Where they counted three replicas, they lose two nodes and compare the bytes. Each server test runs with copies and with parity. |

## Hosts that cannot start ranks

*Only the sick are excluded* demanded three deaths on an excluded node. It failed (`program: overwritten`, seed 2) once a node that cannot
start a rank excluded itself, as promise 20 asks. Now an exclusion with fewer deaths passes only if its cause names a file that the trial had
changed by then, or says that a file system does not answer, 40 s or more into a stall that the trial gave that node's program.
A reader who had not made the change found it as strict.

## Hosts that cannot start ranks, and waits that are timed by the call

Reviewed by a reader who had made none of these changes.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| *Only the sick are excluded*, **after it failed** (seed 7112011, and `program: overwritten` in every run) | Yes: [a host that cannot start ranks](../docs/recovery.md) is now excluded at once, and the check demanded three deaths | Yes: it excuses only a cause that names a file which the trial had changed, or a mount that it had stalled for 40 s on that node |
| *No silent wait* counts from the end of a hostile load, **after it failed** in 2 jobs of 120 | Yes: it counted time under load, in which no report is due | Yes for every kind of fault without a load |
| `ShortStallsOnALossyNetwork…` and `ALinkThatKeepsTrickling…` also block a call | No, but the joining of stalls is gone | **Narrower.** The assertions are the same, but nothing now demands a report of short stalls that hold up no call |

## The tests of `--protect` on a busy machine

dcc9df3 changed four tests, none of which had failed. Reviewed by a reader who had not made the change.

| Change | As strict? |
|---|---|
| A node's loss that is not proved is tried with open files only | **Narrower**, and rightly: promise 19 lets a call by path end such a job. The protected history keeps that case, and accepts only an end that names the file |
| `test_what_cannot_be_saved…` ignores reports of waits | Yes: it still demands one message, and now its wording too |
| All of `test_protect.py` is skipped under the sanitizers | Yes where it runs. Its tests that need no image no longer run sanitized |
| `check_model` reads a missing file as empty | **Not quite**: a model that left neither `latest` nor `records` would pass that line. 03e2160 demands both again |
## Waits are timed by the blocked call

None of these had failed. `ShortStallsOnALossyNetworkAddUpToOneWait` and `ALinkThatKeepsTricklingIsOneWaitAndCostsNoNode` relied on the joining of
stalls, which is gone. Each now also publishes the blocked call that a real rank would, and asserts what it did before. The simulator's ring
publishes its receivers' calls too. `AResumedWaitIsListed…` calls `WaitRegistry::revise`, which replaced `resume` and `was_reported`.
The checker's *no silent wait* counts from the end of a hostile load, and not from a call that began under it; that failed twice in 120 such jobs.

## A replacement that is stuck in execve

`home: frozen, and a rank dies` **failed** once in CI with its fault uncounted, and in 1 of 16 trials by hand. A frozen disk counts only once
a process of the node is seen to wait for it, and the trial looked at the agent, its supervisor and the children named `history-client`.
Usually the agent's check of the program's files blocks. If the kernel still has their attributes cached, that check passes and the
replacement blocks in `execve`, where it still has the agent's name. The trial saw nothing for 15 s and gave up, while the job had
reported the wait after 10 s and went on after the thaw. So the test was wrong.

It now looks at all of the node's processes. That is stricter: such a stall is now held, and its reports are demanded. No limit, seed or workload changed.

## The last changes

Reviewed by a reader who had made none of them.

| Change | As strict? |
|---|---|
| e6a2794, **after it failed**: a frozen disk is seen through any process of the node | Stricter: more stalls are held, and their reports demanded |
| 4b83b3c: the frozen writer also has a mapping; every mount of a cached folder is listed | Stricter; and the same assertions |
| 4b83b3c: somebody else's append is dated a second later | **Narrower**: an append within one tick of the job's own write is no longer tried |
| 1f801ba: the stage for threads leaves out `tests/snapshot` | Yes: it had no driver for them, and both main stages collect them |
| 7b3bf6c: another call stands for one that is missing | Yes |
| 6240d0e: three planted bugs are aimed anew | By reading, they plant what they say. Nobody has searched for them since |

## The delay line, starved

`test_every_rank_that_returns_has_the_same_result` failed twice in one whole run at 8c6225f, at a load of 150, while the host withheld about 40% of the cores.
It asks a Python relay for 100 ms of delay. Of the agents' datagrams 40 to 65% never arrived, no node had a majority, none was evicted, and all exited with 75.

| Tried | Result |
|---|---|
| The relay held to about 2,000 packets a second, with one stall of 2 s | The same failure: 3 of 3, and 2 of 2 with the agents of 777ccc2. So it is not new |
| Real-time priority for the relay | 4 of 4 failed at a load of 200, and a fifth test had not ended. One run passed afterwards. Dropped |

That the relay was starved is inferred; its lateness was not measured. The fault that it then injects is beyond promise 6, but **the agents keep the queue full**:
each sent 300 to 380 datagrams a second while it had no majority. They [now back off](bugs/congestion-collapse-after-pause.md).

No test was changed, but `scripts/test` now runs that one file last, so **it meets less load than it did, and its passing proves no cure**. Moving all
job tests so was reviewed, and refused as a loosening. The other tests with a delay still run beside everything else. The reviewer also asked that the relay
check its own loss and lateness. It now fails its test if it loses a packet.

## A writer that lives through an undo

Once writes to a file that an undo has removed were refused, `test_a_process_that_lives_through_an_undo_changes_nothing_during_it` hung in 8 of 12 runs: its writer
is often held between its `open` and its `write`. It was first seen on Debian 11. The writer and the assertions stay. If the write is refused, the test now
demands that reason, checks again that the folder is empty, and starts another writer. It passed 40 of 40 runs.

## An agent that vanished

In that same run, `test_one_checkpoint_outlives_two_losses_of_two_nodes_that_share_its_shards` lost an agent 0.1 s into its job, before the test had killed any.
The job repaired itself, and the test then waited for nine agents. The kernel logged no crash. In that very second, other stages of the run were being killed by hand,
from a list of pids, on a machine that reused its pids within a minute. That is the likely cause, and it is not proved. The test is unchanged.

## The review of the changes since b32fbab

A reader who had written none of the fixes read what `git diff b32fbab -- tests sim models` changes or removes. Pure additions are not listed.

| Change | Was the old test wrong? | As strict? |
|---|---|---|
| 1a11a30: three tests of a late death expect 137 or 1, and not 0 | Yes: they demanded success after a death that nobody was told of | Stricter: each also demands the message, and two count the survivors |
| 1a11a30: the history allows one ending for each attempt, not one in all | Outdated: a late death now restarts the job | Stricter: `no untold death` is new, and a late kill no longer excuses a status |
| 1a11a30, f050aa4: `revokes.cpp`, `load.cpp` and `hangs.cpp` hear of deaths before they end | Outdated, for the same reason | Yes: the calls come after all their checks. `load.cpp` no longer enters `MPI_Finalize` with a death that it has not heard of; `test_deaths.py` still does |
| b69c35a: `open_mpi_ulfm.h` has Open MPI's error classes | Yes: it had MPICH's, which was the bug | Yes |
| 6553355: three tests of a wrapper's orphaned log, one of a refused pipeline and one of a named monitor are replaced | Yes: they demanded that the job end or go without checkpoints | Stricter: the same scripts must now succeed, and their files are compared line by line |
| 6553355: the test of a writer that lives through an undo is removed | Outdated: no process of the job runs during an undo now | **It has no direct successor.** By hand, a daemon that a rank had started by `setsid` was gone before the undo, and left no line |
| 6553355: the test of `--protect-ignore` rolls back to the start, not to a checkpoint | Outdated: its second line came from the wrapper's second run | Yes, with a watched twin. Every protected history takes ignored files through later rollbacks |
| 6553355: a file lock holds the restore from disk open, in place of a wrapper's loop | Outdated | Yes: the same faults and checks |
| 1181f54: the rank near `ulimit -n` maps half as many files, under a limit on `mpiexec` | Yes: a limit set by a wrapper no longer binds the restorer, so it passed vacuously | Stricter for the restorer. **The workload is smaller**, since the tracer now shares that limit |
| The wrapper of `test_a_rollback_that_fails_…` appends to its log, **after the test hung** | Yes: a write that was already trapped could overwrite the test's line | Yes: the same fault and assertions |
| afdb3d9: the delay line runs at a higher priority, with a longer queue, and fails its test if it drops a packet | It injected loss that no test had asked for | Yes for the faults that are asked for. A starved relay was a fault too; `congestion_test.cpp` now injects that on purpose |
| a0a3a7f: two disks fail in the test of a failed flush, not one | Outdated: one is now gone round, which has its own test | Yes |
| 843231b, 65d1bf3: names of flushes and journals; `glob("version-*")` for a listing | Outdated by the formats | Yes, but two tests no longer notice other files in the folder. The planted link and the bad names still parse as they did |
| 843231b, 3136dee: the simulated store runs four jobs, models files, and has old disks return | No | Stricter, but each seed draws other faults. One planted bug follows its code, and two are new |
| feb7ab3: a simulated full port tells its node its rate | No: the real agent reads it too | Yes: the old scenarios keep their faults and limits |
| d1f6be8: the caching folder answers `getattr` by handle | It was unlike NFS | Yes for NFS. What a server that answers by path does is now a known bug |
| 974c7b9: ScaLAPACK's testers load the reference BLAS | No fault is involved | Yes: the same testers and verdicts |
| b2aff2ad: three of the new tests of wrappers depend less on timing, and the silent node is now rank 0's | Two had passed with the old wrappers | Yes, or stricter: that log is now checked line by line |
| 223b315b: the test of long transfers repeats its second checkpoint until it succeeds | Yes: a socket that is still full puts a checkpoint off | Yes: the checks of the bytes are the same |
| 84c3f961: the simulated store records a branch later | Outdated by the protocol | Yes: the checker's rules are the same |
| 2ebe6d76: the simulator no longer tells the leave proxy of an unreachable port | Outdated: the real one no longer heeds that | Yes |
| 894baea9: three tests of departures wait until their rank has stopped; the test of two runs keeps one disk of the second, not two | Yes: the fault could come late, and two disks hold a whole version if it is in copies | Yes: the same assertions, and the older run is still whole |

That covers the commits up to 2360439a.

### The same, by file, and up to 002aaea7

A second reader, who had written none of the fixes either, read the larger of those files again, and the rest of the commits.

| File | What it loses or changes | As strict? |
|---|---|---|
| `jobs/protected_processes/test_protect_wrappers.py` | Three tests of a log that the undo took from a wrapper. Only a wrapper's second run could cause that, and the refusal is gone from the source | Stricter: a log must now hold every step once, where it needed only a first and a last line. The file of a silent node, and a script's unlinked file, each have a successor |
| `jobs/protected_files/test_protect_files.py` | A writer beside a rank is no longer named; `--protect-ignore` is tried through a rollback to the start | Yes. The same loop now runs in `test_a_script_can_signal_and_wait_for_what_it_started_before`, and its file must be exact |
| `jobs/protected_jobs/test_protect_planned.py` | A lock holds the restore open | Yes: all six ranks are held, as before |
| `jobs/protected_processes/test_protect_processes.py` | A pipeline is no longer refused; one test is renamed | Yes for the pipeline, which must now work. **No test is left of the refusal of a pipe that does lead out of the rank** |
| `snapshot/files/test_watching.py` | The writer that lives through an undo; a journal's name is matched by its start | The match is stricter. The writer has no successor, as the table above says |
| `snapshot/files/nodes.py`, `node.cpp` | Three fields that the messages no longer have | Yes: only that writer's test depended on one |
| `programs/windows.cpp`, `jobs/binaries/test_open_mpi_binaries.py` | A scenario is added, and a compiler's command moves into a function | Yes: every old scenario and assertion stays |
| `jobs/checkpoints/test_stalled_disks.py`, **after it hung** | The test of a stalled spill disk is not run | **No.** The test was right, and the bug was listed as known. The test runs again, unchanged, since d109b58f mended it |
| `jobs/faults/test_leases.py` | Its protected half is skipped under sanitizers | Yes, as all protected tests are. It still runs optimised |
| `jobs/protected_jobs/test_protect_departures.py`, `test_protect_history.py` | See 894baea9 above | Confirmed |
| `scripts/test` | The tests with a delay line run beside the others again; the known issues are a stage of their own | Stricter. An expected failure is counted apart from passes and skips |
| `fuzz/checkpoint_server.cpp` | A renamed field | Yes |

## A stopped `mpiexec` is woken to hold its ranks

A rank now wakes a supervisor that a signal has stopped, so `SIGSTOP` no longer leads to the path on which a rank stops itself. In `test_leases.py`,
the case "agent and mpiexec" now also demands that the wrapper's script stands still. Its old assertions moved to a new case in which a debugger holds
`mpiexec`, and `test_a_rank_that_has_stopped_itself_goes_on_when_its_agent_thaws` uses that debugger too, so that both still reach the old path.
`tests/conftest.py` sets `TOCSIN_EMULATED_FABRIC`, so the tests of libfabric still run on its `tcp` provider.
## A flush's files have a flush's names

`AFlushThatManyNodesRemoveAtOnceGoesWhole` filled a flush with files named `0` to `299`, and **failed** once the store had learned to spare what it has not
written. They are now named `part-0` to `part-299`. The nodes, the rounds and the assertion are the same.

`known_bugs/parking/signalfd-takes-shielded-sigterm` now runs under `libold_kernel.so`, since the bug is left only before Linux 5.6. A test in `test_protect_parking.py` covers newer kernels.
## A rank sleeps through `syscall`

`unread_creation.cpp` replaced `epoll_wait` to take a sleeping rank's timeout away, and to learn that it slept. The library has since come to call `syscall`, so
`test_a_revoke_wakes_a_rank_whose_agent_has_yet_to_read_of_the_group` **hung** before its fault. It now replaces that. The scenario and the assertions are the same.
## More signals, and two narrower known issues

`test_a_signal_for_the_program_harms_none_of_tocsins_processes` sends three more signals. The known issues `idle-step-taken-for-monitor` and
`resets-at-launcher-end-slurm-job` now hold, and have tests in `tests/jobs`. What is left of each is a known issue under a new name: a step that loops, and a job
with no `--output-dir`.

## A frozen node makes no call by path

`test_an_evicted_node_keeps_no_later_job_out` failed in 4 of 11 runs on a busy machine. Its program opened files in each step, and the freeze caught it in such a call,
after which promise 19 lets the job end, naming the file. It now writes the same files through descriptors that stay open. The fault and the assertion are the same, and 16 runs of 16 passed.

## ThreadSanitizer cannot join a main thread

The stage `threads` picks tests by the word "thread", and so came to take the new `test_main_thread_exit.py`. It **failed** there in TSan's own `pthread_join`, which
knows no main thread. That stage now leaves the file out. It still runs optimised, and under ASan.

## The review of 002aaea7 to ffec6d27

A reader who had written none of the fixes read what `git diff 002aaea7 ffec6d27 -- tests scripts sim` removes or changes. This covers the five sections above.
No limit, timing or seed was loosened, and no old test gained a skip. Three tests and one stage were changed after they failed. One known issue did not run in CI, and some have narrower successors.

| File | What it loses or changes | As strict? |
|---|---|---|
| `jobs/protected_runs/test_checkpoint_folder.py`, **after it failed** | The evicted node's program keeps its files open, and passes no messages | Yes. The test was wrong: promise 19 allows the end that it met. Its subject is the folder's lock, which the frozen node holds as before. The fault, the timeout and the assertion stay |
| `jobs/faults/test_leases.py` | Two tests hold `mpiexec` with a debugger | Stricter. The old fault now has one more writer that must stand still, and the old assertions still meet the path on which a rank stops itself. The limits of 1 s and 20 s stay |
| `jobs/checkpoints/test_stalled_disks.py` | The mark that kept a test from running | Stricter |
| `jobs/launching/test_launcher_links.py`, `test_same_code.py` | Three more signals; one more way to move a plugin | Stricter |
| `jobs/checkpoints/test_coded_checkpoints.py`, `test_leftovers.py`, `test_libfabric.py`, `test_lost_output.py`, `test_protect_files.py`, `test_protect_wrappers.py`, `test_spawns.py`, `test_untold_deaths.py`, `snapshot/files/test_others_changes.py` | A line of imports | Yes |
| `jobs/harness/power.py`, `shared_folder.py`, `snapshot/files/test_cached_folders.py` | A step becomes a method; a second kind of mount | Yes: old callers get the same steps, in the same order |
| `conftest.py` | Sets `TOCSIN_EMULATED_FABRIC` | Yes under pytest. **A campaign or a reproducer that is run by hand must set it too**, or `--transport libfabric` tests Tocsin's own TCP |
| `store/folder_test.cpp`, **after it failed** | The files' names | Yes: as many files, nodes and rounds. That other names are spared has its own test |
| `programs/unread_creation.cpp`, **after it hung** | It replaces `syscall` | Yes: the sleep still has no timeout, and the test cannot pass without it |
| `programs/aborts.c`, `broken_links.cpp`, `checkpoint_usage.c`, `file_io.cpp`, `one_sided.cpp`, `ordinary.cpp`, `parking.cpp`, `restoring.cpp` | Lists of scenarios and arguments grow | Yes: every old one stays, and does the same |
| `agent/job/crashing_nodes_test.cpp` | The limit counts recoveries, so the loop reports each one | Yes: 1,000 kills, a limit of 200 and the same minute |
| `snapshot/image/interrupted_call_test.cpp` | Two checkpoints that were allowed to fail | Stricter: both must succeed at once |
| `snapshot/image/harness.cpp`, `harness.hpp` | The two clocks move by different amounts | Stricter |
| `store/buffer_pool_test.cpp`, `protocol/membership/leave_notice_test.cpp`, `fuzz/fabric_hellos.cpp` | Changed signatures | Yes |
| `history/cluster.py`, `protected/checks.py` | A node's loss excuses only the deaths after it | Stricter |
| `history/protected/trial.py`, `operated/trial.py` | A job may end naming a file only after a loss without proof | Stricter |
| `history/gray/cluster.py` | Keeps the old excuse, by `since_ns=0` | Yes, as before |
| `history/plant.py`, `planted_bugs.py` | Three bugs follow their code; `short-stall` loses the search that avoided the old excuse | Yes, by reading. The bugs were not planted again for this review |
| `sim/network.cpp`, `network.hpp`, `options.hpp`, `scenarios/gray_failures.cpp` | New faults and parameters; a comment | Yes: the defaults give the old faults, and every old row keeps its verdict |
| `sim/scenarios/ring_workload.cpp` | A delivery needs a whole record to pass, and a corrupt one is reported, as by a real rank | Yes: a link now stalls at a lower rate of corruption |
| `scripts/test` | Three more stages. The stage of ThreadSanitizer, **after it failed**, leaves out `test_main_thread_exit.py` | Stricter than at 002aaea7. That file is new, and was chosen only for its name. Its author saw the sanitizer abort in its own `pthread_join`. It runs in the other stages |
| `jobs/protected_runs/test_protect_resuming.py` | Two more cases, and a helper takes flags | Stricter: the old cases stay |
| `known_bugs/parking/signalfd-takes-shielded-sigterm` | It runs as on Linux 4.18 | Yes: it still shows the bug. The new test sends the same signal, also before a rollback, and CI runs it on this kernel |
| `known_bugs`: `idle-step-taken-for-monitor`, `resets-at-launcher-end-slurm-job` | Each is renamed, and narrowed | Yes: the old scripts held, the new ones show their bugs, and the old faults have tests in `tests/jobs` |
| `known_bugs/launching/resets-end-slurm-job-without-output-folder` | It looked for the harness beside itself, but CI runs a copy | **No**, under its old name too: the failed import passed for the expected failure. The reader mended that line, and CI's way of running it now shows the bug |
| `known_bugs/fencing/delay-slows-eviction` | A comment | Yes |

85 more cases left `tests/known_bugs`. Each has a successor, added by the commit that removed it or soon after, and still there.
Each script, or the reproducer that it was copied from, was also run once on d53e7257, and held. Two kinds are narrower than what they replace:

- **`libfabric-corrupt-header-crashes-rank`** holds because the provider is no longer used. Its successor checks just that. No test corrupts the headers of a provider that is in use.
- Six of the seven cases that 6779bc75 removed, `two-losses-overfill-spares` and `ranks-always-killed-roll-back-endlessly` ran real processes. Their successors run in the simulator, or are unit tests.

## A monitor that has to be killed fails the job

`test_a_monitor_shows_itself_by_sleeping_as_long_again` and `test_a_monitor_is_killed_and_named` in `jobs/launching/test_lost_output.py` demanded status 0 after a kill, which is
[the bug](bugs/looping-step-taken-for-monitor.md). One test with three monitors replaces them. It demands that the job ends, names the process once, and fails.
## A signal during a restore, and signalfds

- `test_a_fault_behind_a_wrapper_begins_the_rollback_again` passed without [its fix](bugs/signal-in-rollback-ends-job.md): it signals by `kill`, which is a fault in any process,
  and at a time when the program may have blocked the signal. It stays as it is, for those cases. `test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper` forces the bug:
  it fails if the agent is not told which process is the program.
- `test_a_checkpoint_takes_nothing_of_a_coroutines_stack` also opens a file after its rollback, and `test_a_later_worker_has_its_nodes_old_name` also checks the processor name. Both are only stricter.
- The two cases of `known_bugs/parking` hold, and have [successors](bugs/deferred-death-by-signalfd.md).
## A gray failure excuses no earlier death, and a brief one is timed by the kernel

| Change | Was the test wrong? | As strict? |
|---|---|---|
| `history/gray/cluster.py`, `evictions.py`: an eviction explains only the deaths since the fault that allowed it began | Lax: it excused every death on that node since the job's start | Stricter. `test_death_check.py` fails with the old excuse |
| `briefly_bad_port`, **after it failed** under load | Yes. The script itself ended the fault, and had 0.2 s to start `nft`. On a loaded machine a fault of 0.8 s lasted 2.1 s, and was then rightly not counted. The kernel now ends it. If it met no packet, it is injected again | Stricter: the same packets, victim and 0.8 of the pause tolerance. An eviction used to be allowed if the script was late, and now never is |
## Half of the disks no longer do

`test_a_power_cut_at_any_moment_and_another_size` resumed a job of six hosts from the disks of three. That demanded what promise 12 forbids: the other three
[may have gone on](bugs/older-version-on-the-only-disks.md). The case now has four, which is the least that row C3 promises. The three are in
`test_disks_that_were_left_behind_do_not_pass_their_version_off_as_the_newest`: refused, and then resumed at the same size by both of the ways that the error leaves.

`AFlushEndsWhicheverNodeDiesDuringIt` counts the files of a flush, of which there is one more.

`known_bugs/store/flushes-of-several-nodes-fill-disk` holds, and is replaced by `flush-reaches-hidden-quota`, which shows what is left.

## A script that broke is no verdict

`known_bugs/test_known_bugs.py` took a Python traceback, whose status is 1 too, for the bug showing. It now skips such a case, so that the count of expected failures is true.
`write_to_a_full_disk` in `test_protect_departures.py` now serves a case whose flush fails too. So it takes `tocsin checkpoint`'s word that the version is in memory, in place of its status. The checks of the program's file are the same.

`test_an_old_disk_of_the_launchers_does_not_speak_for_the_hosts` has its set-up in a function, which a new test shares.

## A run that follows an interrupted one marks its output

Three tests in `test_checkpoint_folder.py` compare the whole output of such a run, and now expect [the mark](bugs/resume-repeats-lines-without-a-mark.md) in it too:
`test_a_run_that_failed_for_want_of_input_may_be_given_some`, `test_an_abort_with_code_0_keeps_the_checkpoints` and `test_a_slow_input_is_compared_before_a_job_goes_on`.
`tree(times=True)` in `tests/snapshot/files/nodes.py` now has the times of folders, links and pipes too, which makes every test that uses it stricter.
## A folder that has missed a run is refused

Seven tests in `test_protect_resuming.py` resume from a backup, from a copy made after a crash, or without `undo`. Each now first meets [a refusal](bugs/resume-over-a-lost-run.md), and answers it with `insist`.
All that they checked before is checked after that, so they are stricter by that refusal.

The tests of an old kernel in `test_protect_parking.py`, **after they failed**: a sanitized agent refused to start behind their preloaded library. They now tell the sanitizer to allow that.

`known_bugs/undo/passing-link-taken-for-an-edit` holds, and is replaced by `idle-chmod-of-large-file-taken-for-an-edit`, which shows what is left. `test_a_checksum_tells_an_idle_chmod_from_an_edit` has the old case.

## The review of ffec6d27 to 4dbbfdc0

A reader who had written none of the fixes read what `git diff ffec6d27 4dbbfdc0 -- tests sim models scripts/test` removes or changes, and what each commit changed in tests that are
newer than that. No old test gained a skip or another seed. Two changes were undone.

| Test | Was it wrong? | As strict? |
|---|---|---|
| `test_a_monitor_shows_itself_by_sleeping_as_long_again`, `test_a_monitor_is_killed_and_named` | Yes: status 0 after a kill that may have lost work | Yes, for the new behaviour. The successor needs `--outage-timeout 5s`, since the job now waits that long, which is a recorded cost |
| `test_a_power_cut_at_any_moment_and_another_size` | Yes: three disks of six cannot rule out a newer version | Yes. Four are all that C3 promises, and the three have their own test, though without a power cut |
| `AFlushEndsWhicheverNodeDiesDuringIt`, `sim/checkpoints/model_store.cpp` | The format has one more file | Yes: the count is still exact |
| The three tests that expect the mark of a rollback | Yes: they demanded its absence | Yes: each compares the whole output |
| The tests that gained `insist` | They follow a new refusal | Stricter: the old assertions come after it |
| `briefly_bad_port` | Yes: it timed its own fault badly | Stricter. It is injected again only if it met no packet, and no verdict is dropped |
| `gray/cluster.py`, `evictions.py`, `nodes.py`, `writes_a_file.f90`, `fuzz/undo_logs.cpp`, `small_stack`, `test_a_later_worker_has_its_nodes_old_name` | No | Stricter |
| `sim/network.cpp`, `gray/network.py`, `harness/shared_folder.py`, `site.py`, `power.py`, `server_cluster.hpp`, `node.cpp`, `start_hosts_apart`, `give_each_host_a_disk`, `BLOCKING_SIGTERM`, `OLD_KERNEL`, and longer lists of scenarios | No | Yes: old callers get what they got |
| `test_known_bugs.py` | Yes: a script that broke counted as a bug that showed | Yes: neither outcome fails CI. A case that runs into the limit of 240 s is now skipped too |
| `write_to_a_full_disk` | No | **It was not**: the old cases no longer needed the checkpoint to succeed. They do again |
| `test_a_frozen_node_does_not_count_as_sharing_an_unlinked_file` | No | It had gained `--stall-timeout 4s` with no reason given. It passes without, and **has its old timing back** |
| `test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper` | No | Yes: it lost its check of the cause for a while, and has it again |
| `test_a_shard_that_one_rank_cannot_write_fails_the_checkpoint_at_all` | It went with the fix that it tested | Yes: `test_a_rank_that_cannot_write_its_shard_is_replaced` has the same fault, at the first shard, and must finish |

These cases left `tests/known_bugs`. Each old script was run once more, unchanged, on 813b0953 or later, and held.

| Case | Successor | As strict? |
|---|---|---|
| `case-behind-module-load-is-called-finished` | `test_whatever_the_job_has_run_names_the_variables_of_its_case` | Stricter |
| `small-stack-limit-crashes-tocsin` | `test_a_low_stack_limit_binds_only_the_ranks` | Stricter: the same 64 KiB, and a rollback |
| `deferred-death-by-signalfd` | `test_a_rank_that_has_read_a_request_to_end_from_a_signalfd_is_not_saved` | Stricter |
| `signalfd-takes-shielded-sigterm` | `test_on_an_old_kernel_a_rank_never_acts_on_an_outsiders_sigterm_from_a_signalfd` | Yes for the rank. It does not also signal `mpiexec` and resume |
| `looping-step-taken-for-monitor` | `test_a_step_that_began_before_the_program_is_waited_for[loops]` | Stricter: the step must finish. Its sleeps are 2 s, not 5 |
| `orphan-killed-before-init-exits-0` | `test_so_does_a_kill_once_its_wrapper_has_gone` | **Narrower**: the kill comes after 3 s, not 0.3. The old script also held six times with no delay at all |
| `most-nodes-sick-ends-job` | `test_all_nodes_but_one_may_be_sick`, `test_a_protected_job_goes_on_with_its_only_sound_node` | Yes. The protected ranks die later, and by another signal |
| `passing-link-taken-for-an-edit` | `test_a_checksum_tells_an_idle_chmod_from_an_edit`, `idle-chmod-of-large-file-taken-for-an-edit` | Yes: the same link at three moments, against the journal and not a whole job |
| `slow-full-port-evicts-gather-root` | `ASlowPortThatAGatherFills.*` | **Narrower**: more sizes and rates, but only in the simulator |
| `flushes-of-several-nodes-fill-disk` | `RoomCheck.*`, `test_protect_full_disks.py`, `flush-reaches-hidden-quota` | **Narrower**: no test that must pass has several real nodes flush to a small disk |
| `busy-machine-hides-wait` | `test_a_wait_is_reported_though_other_programs_keep_the_hosts_busy` | **Looser**: it waits 180 s for the report, not 20 |

`resume-refused-for-an-output-removes-results` and `refused-resume-marks-a-rollback` hold. `test_a_resume_that_is_refused_for_an_open_output_undoes_nothing_and_marks_nothing` replaces both.
A second reader found it narrower in two ways, a log that is opened with `>` and a mark after a rebuild. Both checks were added; the second on one node, as in the old case.

`conftest.py`, **after `test_a_spare_has_the_old_code_though_it_never_ran_it` failed once**: LeakSanitizer itself crashed, scanning a range at address 0x2e0. That fits its wrong guess at
the bounds of dynamic thread-local storage, which is now turned off. The crash was not reproduced, so the cause is inferred. Leaks are still looked for.


`harness/job.py`, **after `test_a_node_that_loses_most_packets_takes_nobody_with_it` failed once**: jobs on libfabric may leak the provider's two records of each silent connection,
and nothing else ([why](bugs/silent-connection-fails-sanitized-job.md)).

`test_the_original_folder_does_not_repeat_what_a_run_from_its_copy_has_appended` is **stricter**: it let a resume pass unasked after a finished run, if the checkpoint knew no output, which [was a bug](bugs/resume-over-a-lost-run.md).
`late-refusal-removes-results`, `backup-put-back-by-differences`, `finished-run-leaves-no-trace` and `touch-against-purge-blocks-resume` hold. `test_protect_refusals.py` and `test_protect_lost_runs.py` replace them,
and two narrower cases show what is left.
`known_bugs/undo/edit-of-linked-file-is-undone`, **after it began to pass now and then**: its edit came 1.5 s after the write, and the checksum that [now clears or convicts such a file](bugs/edited-file-is-undone.md)
is taken after 1 to 2 s. Its file is now too large for one, and `early-edit-of-linked-file-is-undone` edits the small file at once. Both fail every time. `test_a_link_or_a_new_mode_hides_no_edit` has a small file with a checksum.
`test_a_slow_input_is_compared_before_a_job_goes_on`, **after [data files came to name variables](bugs/case-in-data-file-called-finished.md)**: it passed each run's exit status in a variable that only
a data file named, which now makes another case. The status is written into that file instead.

`tree` in `tests/snapshot/files/nodes.py`, **after `test_a_later_job_undoes_a_durable_journal_whose_tail_is_torn` failed**: it leaves out the register of runs, as it does the journal. That hidden folder is
Tocsin's own, and now changes with each record, by design. All of the job's files are compared as before.


`RoomCheck.PartsInOneFolderMustFitTogether`, **after it failed once**: it sized its parts by the room that a user has, but ran as root, who also has the reserve. On a disk that was
nearly full a hundred such parts did fit. It now takes a quarter of its own user's room.

## The review from a0b980d4 on

A second reader, who had made none of the changes, read every line that was changed in or removed from a test. The ten cases that have left `known_bugs` were each run once more, unchanged, on a2861995, and held.

| Change | As strict? |
|---|---|
| `writes_a_file.f90`, `test_the_original_folder_does_not_repeat_what_a_run_from_its_copy_has_appended`, and more cases for the tests of cleared environments and of editions | Stricter |
| `test_a_resume_that_would_part_an_offset_is_refused_before_the_undo`, `test_a_slow_input_is_compared_before_a_job_goes_on`, `RoomCheck.PartsInOneFolderMustFitTogether` | Yes: the assertions are the same |
| Helpers in `test_flood_model.py`, `test_leases.py`, `test_protect_memories.py`, `test_protect_inherited_files.py` and `node.cpp` | Yes: their old callers get what they got |
| `harness/job.py` | **Looser**, on libfabric. A leak there no longer changes a rank's status, so it shows only in a test that calls `Job.wait`, and only in the launcher's standard error. Blocks are judged by their mean size |
| `tree` in `nodes.py` | Looser by the register alone. Tests in `tests/jobs` still check that a finished job leaves none |
| `test_all_of_a_crashed_jobs_files_may_come_back_from_an_archive` | **Looser** than its first form: 4cc45a41 moves the edit's time a minute on. An edit that keeps a file's size and second is [missed in such a copy](bugs/archive-of-crashed-job-is-refused.md), and no test shows that |

| Case that is gone | Successor | As strict? |
|---|---|---|
| `listing-order-changes-in-rollback` | `test_a_folder_lists_its_entries_in_one_order_through_rollbacks`, `test_listing_order.py` | Stricter: they compare the order itself |
| `restarted-program-sees-undos-ctime` | `test_a_program_that_starts_after_a_rollback_sees_the_old_ctimes` | Stricter |
| `resume-advances-callers-list` | `test_a_resume_moves_its_caller_only_in_a_file_that_the_job_has_used` | Yes |
| `rewound-input-left-at-lost-attempts-offset` | `test_an_input_that_the_job_reads_and_rewinds_is_left_rewound` | Yes |
| `rollback-rewinds-callers-locked-list` | `test_a_rollback_leaves_the_offset_of_a_locked_file_that_only_the_caller_uses` | Yes |
| `finished-run-leaves-no-trace` | `test_a_run_that_has_finished_with_another_folder_is_noticed_without_any_output` | Stricter |
| `late-refusal-removes-results` | `test_for_an_open_output[linked]` | Its verdict is stricter. But one rank has the log open, not both, and the job is killed, not interrupted |
| `backup-put-back-by-differences` | `test_and_so_does_one_that_touches_no_mark` | Its verdict is stricter. But its job always has an output before the checkpoint, where the old one had none |
| `touch-against-purge-blocks-resume` | `test_files_that_were_touched_to_keep_them_from_a_purge_are_no_backup` | **Narrower**: it always touches the register too, not the folder's files alone, and has no output that is appended to across the checkpoint |
| `unused-descriptor-blocks-resume-on-two-hosts` | `test_an_offset_may_be_parted_until_the_job_uses_it` | **Narrower**: its job is stopped at a checkpoint, so the resume has nothing to undo, and no output is compared. It adds a later rollback |

Eight more cases came and went in this range. Their bugs' pages name the successors, of which two are narrower. `edition-with-old-time-is-spliced` rolled back, and its successor resumes.
`copy-loses-chattr-flags` ran a whole job, and its successor runs the undo alone.


`test_a_program_without_a_launcher_decides_what_a_signal_to_its_group_means`, **after it failed under ASan**: it meant to wait for the program and its agent to end, but the wait that it used fails as soon as
the program has. The agent can only end after that. It now waits for each in turn, with the same limit.

## A resume refuses an overwritten input

`test_a_namesake_is_noticed_between_clones_of_one_disk[edit-after-reboot]` showed that an edit on the same disk is not taken for a namesake, by resuming in an open input that had been overwritten.
That resume [is now refused](bugs/input-copied-over-is-spliced-on-resume.md). The case still demands that no namesake be named, and a new one, `addition-after-reboot`, demands that the job go on.

## Tests that read the event log too early

An agent writes its events 20 ms late, and later on a busy disk. The job tests were run with that delay raised to as much as 400 ms, and with pauses in the agents' loops and in the tests.
These either failed then, or were found by reading. No assertion and no limit has been dropped.

| Test | What it assumed | Now |
|---|---|---|
| `test_all_nodes_turn_to_the_disk_each_time` (failed) | The log names a checkpoint once `tocsin checkpoint` has returned | It takes the number from that command, and looks for `bad_copy` after the job's end |
| `test_a_full_disk_is_reported_and_the_last_good_version_stays` (failed) | The log is as recent as the output | It waits for an event that is newer than that output |
| `test_a_wait_for_a_program_carries_over_to_the_next_replacement` (failed) | A process that runs has its `start` logged | It waits for that event |
| `test_a_signal_from_the_job_does_not_vouch_for_the_schedulers`, `test_a_rollback_does_not_splice_two_editions_of_an_input`, `test_nodes_that_come_apart_do_not_overwrite_each_other`, `test_a_node_that_stops_alone_leaves_the_undo_records_to_the_others` | The same, of a rank or an agent | They wait for it |
| `test_a_refusal_between_a_departure_and_its_rollback_leaves_the_ranks_parked` | If no eviction is logged, the tracer was stopped in time | It was in time if it has stopped and the old rank still lives |
| `Job.rank_pid` | A rank's lowest pid is its oldest process, though pids wrap around | It goes by the times of birth |

`test_a_new_child_may_get_the_old_pid_of_the_program`, **after it failed once with pauses in the tracer**: a checkpoint fell between its script's decision to kill the program and the kill,
so every rollback rightly repeated the kill. It now asks for its two checkpoints, before and after that, and also checks that the rollback went to the first.

`test_a_real_job_that_loses_a_rank_and_then_a_node`, **after it failed once with a slow log**: it killed a node that had yet to write down the first death, and then expected that in the report. It now waits for the line.

`test_a_drain_waits_for_a_quota_on_the_spill_folder_to_be_raised`, **after it failed with sanitized agents**, which refused to start behind its preloaded library. It now tells the sanitizer to allow that.

`test_empty_folders_and_links_on_a_hosts_own_disk_go_with_its_ranks`, found by reading: it took the heir from a log that might not name it yet. It now waits for that.

## The review from 377c3a70 on

A second reader read every line that 377c3a70 to 5f2b0037 changed in or removed from a test. The twelve cases that left `known_bugs` or were narrowed there were each run once more, unchanged, on 5f2b0037, and held.
Their successors have the same faults, and check as much or more. Only that of `rollback-removes-siblings-working-folder` differs: its sibling is a shell, not a second job.

| Change | As strict? |
|---|---|
| The waits for the event log, `test_a_real_job_that_loses_a_rank_and_then_a_node`, `test_a_program_without_a_launcher_decides_what_a_signal_to_its_group_means` | Yes: the faults and the assertions are the same |
| `test_a_refusal_between_a_departure_and_its_rollback_leaves_the_ranks_parked` | Yes. It skips the refusal if it comes too late, as before, and was in time in 30 runs of 30 |
| `Job.rank_pid` | Yes: it gives the same process unless pids have wrapped around |
| `test_a_new_child_may_get_the_old_pid_of_the_program` | Yes, and it was wrong. It gains a check of the version. No checkpoint can now fall by chance while the pid is taken again, but none was ever required to |
| `test_a_rollback_does_not_use_a_newer_installation`, `cached_folder.py`, `ends_late.c`, `file_steps.cpp` | Stricter, or the same for their old callers |
| The tests of an evicted node's file lock, whose text did not change | **They were not**, from 3affff58 on: atomic mode took no `fcntl` lock, and they passed with no shift of the locked bytes. Since a12f1302 it takes one again, and without the shift the shrunken and the restarted job both fail |

`test_a_change_to_atomic_mode_loses_no_shared_write_of_another_thread`, **after it failed under ThreadSanitizer**: its two threads called MPI under `MPI_THREAD_SINGLE`, since only a scenario with `thread` in its name
gets `MPI_THREAD_MULTIPLE`. The scenario is renamed, and otherwise the same. It then showed [a race in the library](bugs/progress-thread-races-with-callers.md).

The same reader checked two later changes. `test_a_namesake_is_noticed_between_clones_of_one_disk` is as strict for the new refusal: an edit is still not called a namesake, and a new case must go on.
`appends_in_turn` now prints a failed write in place of aborting, and `test_the_pointer_is_found_after_a_rename` still demands both letters.

## The case of the shared scratch file

`tests/known_bugs/undo/moved-rank-shares-heirs-scratch-file` closed its file and opened it again, which now ends the job. It keeps the file open instead, which still gives the wrong sum.
The old way is tested by `test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own`.

## The review of the last four changes

A reader who wrote none of them compared each with what it replaced. The tests were run once, in a build without sanitizers.

| Change | As strict? |
|---|---|
| `moved-rank-shares-heirs-scratch-file` | Yes. Its old text, run unchanged, now holds, since the job ends. The new one has the same fault and verdict, and the successor of the old demands status 1, the file's name and no result |
| `test_a_drain_waits_for_a_quota_on_the_spill_folder_to_be_raised` | Yes. Only the sanitizer's check of the order of libraries is off, and its other options stay |
| `test_empty_folders_and_links_on_a_hosts_own_disk_go_with_its_ranks` | Stricter: it can no longer kill the node that has left, and demands exactly one heir |
| `test_a_change_to_atomic_mode_loses_no_shared_write_of_another_thread` | Yes, and it was wrong. The new name gets it `MPI_THREAD_MULTIPLE`, and its work and checks are the same |

## Three cases that were fixed last

| Case | Now |
|---|---|
| `rollback-hides-overwritten-scratch-file` | Held, and is replaced by `test_a_rollback_forgets_a_taken_name_only_if_it_undoes_that` |
| `input-opened-for-writing-is-spliced` | Held, and is replaced by `test_an_open_that_could_have_made_an_input_does_not_hide_that_it_was_overwritten`. With `chmod` for the open, it is `chmod-hides-overwritten-input` |
| `restored-rank-begins-shared-pointer-anew` | It moves the file before the rollback. The old order, in which the call now fails, is in `test_a_pointer_that_cannot_be_found_does_not_begin_anew` |

`open-mpi-cxx-bound-at-once-fails` no longer prints the word by which the harness took its failure for that of the script.

A reader who wrote none of these changes ran the old cases and the new ones. The three new tests of the fixes fail at cbe9676d and pass at 19123747.

| Change | As strict? |
|---|---|
| `rollback-hides-overwritten-scratch-file` | Yes, for its order of events, and the old script holds. But where the test does not save, it leaves out the last read, which gives a wrong answer. That is now `rollback-forgets-author-of-scratch-file` |
| `input-opened-for-writing-is-spliced` | Yes: the test demands the refusal and its reason. The old script holds. The one with `chmod` shows its bug, and its control holds |
| `restored-rank-begins-shared-pointer-anew` | Yes. The new order shows the bug, and its control holds. The old script still fails, now with an error and with the record kept, as `file-moved-to-new-folder-loses-shared-pointer` has it |
| `test_a_pointer_that_cannot_be_found_does_not_begin_anew` | Stricter: the old case is unchanged, and one with a rollback is added. `test_the_pointer_goes_back_in_an_ignored_folder` has the same flags as before |
| `open-mpi-cxx-bound-at-once-fails` | Stricter: the module's standard error now counts too. It shows its bug, and its control holds |

## A mount that hung on every host

`test_a_replacement_leaves_a_host_whose_mount_has_hung`, **after it failed once under ASan**: its fault was meant for node 1, but blocked every process on the machine that opened the file.
A spare opens that file once, in the background, when it hears of it. If the fault began first, both spares hung too, and the job rightly waited. Holding the spares up for a moment showed that at once.
The fault now spares the other three nodes, and then passed that way too. The test waits no longer than it did, and asserts the same.

Checked by somebody who did not write it: the old test was wrong (in the failed run nodes 1, 2 and 3 all hung, which is no minority, so promise 20 does not apply), and the new one has the same limits and assertions.
But as of 63cf63d4 the race is not gone: `StalledOpens` uses a stalled open's descriptor number again, so a spare's open that comes after node 1's releases node 1 and hangs itself, unless the harness keeps those descriptors open.
`StalledOpens` now keeps those descriptors open, which the author of the first change has checked.

`link-in-new-folder-splits-shared-pointer` and `listening-thread-passes-for-deadlock` held after their fixes, and are gone; their pages name the tests. The second ran 24 jobs at once, and its test runs one. Nobody else has checked that.

## From 052ba092 to 3e01d195

A reader who wrote none of these changes compared each with what it replaced. Commits that only add tests are left out.

| Commit | Change | As strict? |
|---|---|---|
| 56330c57 | `DataPathTest` counts frames that carry a whole block, where it divided all bytes by a block's size | Yes, for blocks. It no longer bounds the small frames, which it had done only by accident |
| 73fd6237 | The simulated host takes itself for the last one by the plan's hosts, not by the count of evictions | Yes. The old count is wrong once a host has joined |
| 8d17a97a | `test_they_outlive_a_node_and_a_stop` resumes on fewer hosts, where it demanded a refusal | Yes. The refusal was removed on purpose. The scenario stays, and now checks the placement, the stop and the answer |
| 26a9e202 | `test_a_hang_uses_up_the_restarts_and_ends_the_job` counts restarts in the log, not lines of output | Yes |
| 26a9e202 | `test_ranks_that_hold_up_the_job_are_named_and_moved_once` lags by 1 s, not 0.2 s, waits for the status, and has no `--hang-timeout` | **No.** It was the only test that the timeout spares a slow job. `test_a_slow_job_outlasts_the_timeout` now shows that, though not during a move |
| bdbe98e9 | `test_a_program_that_crashes_while_it_is_restored_is_not_seen_to_fail_by_its_wrapper` starts the rollback by killing the wrapper | Yes. The fault under test is the second one, and it and the assertions are unchanged |
| 2870ad10 | `test_a_stop_is_not_seen_though_mpiexec_is_stopped_with_its_agents` has a second case, which is expected to fail | Stricter: the old case also checks standard error. The new one is a known issue |
| 3e01d195 | `test_races.py` waits on the write logs for two kinds of work that take no undo record | Yes. The sizes, rounds and assertions are the same |

## The speed work after 3e01d195

The same reader compared these. Renames, moved helpers and added cases are left out.

| Commit | Change | As strict? |
|---|---|---|
| 88ddd986, 08fa6d9e | The simulator judges a refused flush by what the disks hold | Stricter for changed disks, which excused any refusal. Laxer in that a refusal no longer needs most hosts to be lost, which the new rule for interrupted flushes makes necessary. The second commit again demands that some disk is missing |
| 88ddd986 | `unconfirmed-flush-passes-for-newest` is gone | Yes. Its seed is now a test that must pass |
| 33ebbd87 | The history checker damages only a minority of the disks | The old fault was wrong: seed 59148012 emptied one disk of two, and demanded a resume that promise 12 forbids. Nothing changes on five nodes or more. This reader wrote it |
| 9457d8bf | `held_by_debugger` reaps threads that die as it lets go | Yes. No fault or assertion changes |
| e40e3f07 | `test_sigterm_to_a_minority_with_spares_among_it` no longer demands a checkpoint between two departures | That demand was dropped on purpose. It now demands that two holders of one copy leave in different views, and still that no step is repeated |
| ce59e16b | The tests of `CheckpointInterval` space their checkpoints by 200 s | Yes. The steady intervals are the same. The first ones follow the new budget |
| 3a33fd73 | `test_nobody_hangs_if_such_a_collective_needs_the_dead_after_all` runs on a duplicate, which uses messages | Yes. Its assertion is unchanged, and the old arguments have a test of their own. The program now also demands that the held rank fails |
| e85255cd | A third of the simulator's seeds keep one copy | Yes. The draws and the three pinned seeds are unchanged. A sweep has a third fewer runs with two copies |
| 9e92b9d3, d4b98780 | `test_ranks_and_nodes_are_restored_from_one_copy` shows less memory, and has 16 ranks in place of 8 | Yes. Its faults and assertions are the same |
| e40c172d | `test_a_drain_that_gets_no_checkpoint_goes_by_the_files_of_the_last` holds checkpoints off by a socket | Yes. A child no longer does that |
| 69342367 | `test_if_not_all_of_them_can_leave_then_as_many_as_can_do` lets either host leave, **after it failed once** | Yes, and it was wrong: nothing promises which of the two goes. One must still leave, and the other stay |
| 18249ef8, b6b0d5f4 | Four planted bugs fit the new source | They plant the same bugs, by reading. Nobody searched for them again |
| 5d233382 | The fuzzer `records` allows a payload with a fabric packet's header | Yes. The link's limit has grown by as much |
| 99819464 | `test_a_job_that_fills_two_fifths_is_protected_in_memory_alone` has three guests, where twenty cgroups shared one | Yes for the nodes with ranks, and its timeouts are shorter. Seventeen idle spares no longer have a limit |
| 05899c4d | Files that are too large to carry have 1,025 MiB, not 129 | Yes. The limit has risen |
| 225d6145, 313e714e | `test_protect_nfs_faults.py` flushes the clients before it compares | Yes. The protected job's files must still be on the server when it ends |
| 9921d5ad | `LENGTH` in the tests on soft-RoCE is halved | Yes. It now is the length that the program sends |
| 7bcf022a | `covered_writes` counts its stops only in a job of one rank, **after a test of two ran out of time in that count** | Yes. That job was getting on, and no test of several ranks read the count or its file |
| 670ec984 | `test_control_traffic_and_system_calls_do_not_grow_with_the_job` divides the large job's counts by one plus the seconds taken | **No.** The factor for calls falls from 2 to 1.5, but on a slow machine the test would pass counts that grow with the job |
| 462e9877 | `test_a_full_node_makes_few_calls_to_the_server` allows an append 16 more calls, not 14 | **No.** The old bound came from a shortcut that gave wrong answers and is gone |
| b8b4bcc0 | The tests of pools allow a `BrokenPipeError`, where they allowed no traceback | **Slightly laxer**, and the old test was wrong: a worker outlives its killed rank for a moment. The pattern also misses an exception with a dotted name. The status and the programs' own checks stay |

## The last changes of version 0.3

A new reader, who had written none of them, compared every test that differs from 3e01d195 and has lost a line. These are the files that the table above does not name, and the later commits.

| Test or commit | Change | As strict? |
|---|---|---|
| `test_protect_folder_tier.py` | Helpers moved. The power cut also runs on staged images, and the drain also after two checkpoints | Stricter. The old cases stay |
| `algorithms_test.cpp`, `schedule_simulator.hpp` | Layouts with shared memory, and longer blocks | Stricter. The 13 old layouts keep their counts |
| `refusals_test.cpp` | A `memfd` is refused only if another process has it. The unlinked file is now mapped for writing, with no descriptor left | Yes. 385735b2 saves what the old cases refused, on purpose. The new ones show what is still refused |
| `test_protect.py` | A child that never ends is saved, where it was refused | Yes. The scenario stays, with two kills, and the child must be there afterwards |
| `test_protect_own_disks.py`, `planted_bugs.py`, `completed_collectives.cpp` | As 05899c4d, e40c172d, 18249ef8 and 3a33fd73 above | Yes. The planted bugs were again only read |
| `test_protect_memory_limits.py`, `test_protect_full_nodes.py`, `fake_node.hpp` | Moved helpers, added cases, a new signature | Yes |
| c74ed034 | `test_ranks_and_nodes_are_restored_from_one_copy` shows its nodes 30 MiB more before it kills two, **after it failed once** | **No.** The faults and assertions stay, but it no longer shows that a job which just fits one copy survives the loss of two nodes. No run has shown that such a job must end |
| c74ed034, 0de0821c | `test_stacks_are_merged_and_the_job_goes_on` let a protected sleep fail | The first was laxer. The second mends the bug, restores the test, and adds one |
| 2d9a3cf2 | A preloaded library may come before ASan's | Yes |
| 6180ec58 | Tests that need `--full` do not count as skipped, and the limit falls from 40 to 20 | Yes for a broken fixture. Nothing now limits how many tests need `--full` |
| 6ef14fce | `test_a_host_may_be_killed_while_they_leave` allows one jump back, if the log has a second restore | Yes, and the old test was wrong: a kill after the restore must repeat steps. It now also demands their order |
| 19639311 | The sender in `rdma.cpp` waits outside MPI while reads are held | Yes. No assertion changes |
| d3a084e0 | `open-mpi-cxx-bound-at-once-fails` is gone | Yes. Its two scenarios must now pass |
| 1af25dab | An inode is reused on a disk of the test's own | Stricter: it no longer skips when the number is taken |
| 5410e15e | `test_a_node_is_lost_in_its_share` holds the restored ranks until the fault has struck. A test on NFS kills a rank by its pid | Yes. The faults and assertions stay |

## After e21f217d

Five readers, who had made none of the changes, compared each test that lost a line up to deca6963. The verdicts are model-labelled.

| Test | Change | As strict? |
|---|---|---|
| Those that c74ed034, a3597044 and 26a9e202 had loosened | Put back | Stricter |
| `test_a_node_is_lost_in_its_share`, `test_an_evicted_node_keeps_no_later_job_out`, `test_a_node_that_freezes_among_calls_by_path…`, and both history checkers | They no longer avoid or excuse a node that falls silent in a call by path | Stricter. One test in `test_protect_nfs_faults.py` still avoids it, since it makes folders |
| All in `tests/jobs` | Jobs run as an ordinary user | Yes. They stay root's, with a warning, if no other user can reach the build |
| `test_control_traffic_and_system_calls_do_not_grow…` | The division by time of 670ec984 is gone. Calls that go by the clock are left out | Stricter in bytes. `ioctl` and `setsockopt` no longer count |
| `test_a_key_that_is_used_again…` | Sends share no region, so no read is refused | **No.** It no longer takes up a withdrawn offer. That now needs a receiver that has not heard of a revoke, which we could not force |
| Three others on RDMA | Only receive buffers stay registered | Yes |
| `test_a_temporary_file_leaves_the_server…` | It was an expected failure | Nearly: it waits up to 20 s |
| Three on drains and spares | A host that does not fit is passed over | Yes |
| `test_a_guest_lists_nothing_that_was_staged_only_on_its_new_host` | Replaced, when its fix was undone | **No.** The new one expects the new host's file in a listing. That bug is a known issue |
| `test_signals_programs_caches_and_outputs_may_appear` | It has the case of 0.3.0 again, beside the polled one | Stricter, once the reader had asked for both |
| `Slurm.FlagsPrevailOverTheAllocation` | It had asserted the bug | Yes |
| `test_protect_generated_store.py` | Rewritten, with more faults | Wider. Its exact check of versions was dropped, and put back. **Seeds with mixed memory save before each fault** |
| Five that need old undo records to be gone | They first make the job drop its older checkpoints | The assertions stay. **None has a stale disk while those are kept** |
| `test_constants_and_layouts_are_mpichs` | Eight names of MPICH 5 are not compared with MPICH 4 | Yes, but for `MPI_INTEGER16`, whose value changed on purpose |

These came later:

- `test_a_refusal_between_a_departure_and_its_rollback…` lets the stopped tracer answer the check before the drain. It reached the state that it is about in 24 runs of 24.
- `generated_family.py` opens a file anew to map it, which avoids the open bug `close-after-rollback-unlocks-mapped-file`. Beside each mapping it now makes one that holds a lock alone. The other steps of each seed are as they were.
- The tests' own disks belong to the ordinary user.
- `test_full_nodes_need_no_flag…` expects the new wording of a refused drain, and `test_log_size.py` does not follow the journal's links.
- `test_a_pointer_that_cannot_be_found_does_not_begin_anew[plain]` expected the write to be refused. It now expects both records, in order.

## After a61e0e5b

| Test | Change | As strict? |
|---|---|---|
| All that call `freeze_nodes` | Each thread of an agent gets its own SIGSTOP. The others used to run on until one thread got a core. In CI, a "frozen" agent made its folder again in `test_a_node_whose_lock_was_taken…`. A loop of that step showed it in 4 of 8 jobs before, and in none of 8 after | Yes. No assertion changes |
| `test_stalled_files.py` | The stall begins only once every agent has opened the library. The ranks do not wait for that, so CI once counted two stalled opens. That an agent was the second is inferred | Yes. No assertion changes |

- `test_nothing_is_moved_into_a_folder_that_only_another_node_has` expected a refusal. It now expects the listings of a run without faults.
- `test_leases.py` no longer expects the paused case to fail, and has `dprintf` among its ways to write. `test_the_monitor_of_a_script_that_was_killed…` has two more cases.

A reader who had made none of them compared the changes from deca6963 up to the fix of `ended-worker-blocks-all-checkpoints`. The verdicts are model-labelled. All were as strict, or went with a removed feature, but for these:

- `test_rare_calls_and_links_of_proc_know_the_old_pid` had lost `sched_getattr`, and `test_protect_whose_inputs.py` two cases. All three are back.
- `test_a_refusal_between_a_departure_and_its_rollback…` skips its main assertion if it misses its moment.

These came after that reader:

- `test_a_spare_keeps_a_new_file_under_a_name_that_the_job_had_there` removes the old file by `rm -f`, since a spare now drops that file when it joins. Its assertion stays.
- The tests of a moved rank's listings lost two expectations when a part of their fix was undone. `guest-lists-its-new-hosts-leftovers` is the known issue.
- `test_protect_replaced_links.py` first passed without its fix, and was corrected.

## After bc7f3ddb

| Test | Change | As strict? |
|---|---|---|
| The twelve that limit descriptors, and use `as_lone_user` | Each runs as a user that no other test has. The kernel counts descriptors in flight by user, and compares them with the sender's limit. So another test's job kept the restorers of `test_a_node_leaves_only_if_its_heir_has_the_descriptors` from sending theirs for a minute. Holding 205 in flight gave the same messages, line for line | Yes. No limit or assertion changes |
| `test_nobody_writes_to_the_spill_disk_through_a_mapping` | It looks during ten checkpoints from when it begins, and not up to the tenth. On an overloaded machine it once began after that, and saw no mapping | Stricter. The assertion stays |
| `test_a_frozen_writer_that_wakes_changes_nothing` | It compares the device and the inode of the kept file, and not two whole statuses of that one file. Its time of access once moved between the two | Yes. The rest compared a file with itself |
| `test_files_are_right_through_a_kill_a_full_server…` | It frees the server once the rank is at its next gate, or the job says that it waits for room. On an overloaded machine the job once did that first, as it may, and the test waited for the gate in vain | Yes. A rank that was at the gate must still come again, and the files are compared as before. No second reader has checked it |
| `test_a_long_command_that_cannot_be_saved…` | The command blocks in a read, and does so before `MPI_Init`. It used to start later and poll, and under load the first try once found it computing. The job names only the first obstacle | The assertions stay. **The command now starts before `MPI_Init`.** No second reader has checked it |
| `test_a_stop_is_not_seen_though…[ranks paused…]` | The debugger lets all ranks go at once. It failed once in CI, where a wrapper saw its rank stopped. By reading, the first rank to go woke `mpiexec`, which could only send SIGSTOP to one that the debugger still had. A delay of 0.1 s between the ranks did not force that, so a stall of `mpiexec` is not ruled out | Yes. The pause and the assertions stay. No second reader has checked it |

- `harness/leaks.py` also allows [a request that libfabric had yet to read](bugs/queued-request-fails-sanitized-job.md), and a connection whose handle is not reported. `test_leak_check.py` shows that each object of ours which it refused is still refused.
- `test_a_refusal_between_a_departure_and_its_rollback…` skipped its main assertion if it missed its moment. It now runs the tracer one system call at a time, and holds it once the old rank has died, so it always makes that assertion.
- `test_a_guest_appends_to_a_log_that_only_its_first_host_had` measures the log by its name again, as well as by a descriptor.
- `test_a_spare_keeps_a_new_file_under_a_name_that_the_job_had_there` waits for the newcomer to drop the old file, in place of that `rm -f`.
- `test_own_names.py` tries a library's own `read`, `close` and `dup2` with two arguments and not seven, and no longer `linkat` or `symlinkat`, since [those are ordinary stand-ins again](bugs/tool-hides-sourced-file-from-restart.md). That is laxer than a test of the same day. A second reader (a model) has seen it.
- The case `silent-node-needs-room-for-whole-file` runs on a file server, since its local disk is cured. `rollback-misses-sendfile-into-large-file` has a file of 257 MiB for the same reason. It is listed as a race: it held in one run of four under heavy load.
- `test_protect_shared_descriptors.py` also asserts that a byte was written, so its writer goes on until one has been.
- `test_protect_own_views.py` has one more case of a crowded first host.

A reader who had made none of them compared every changed line from 3a0a3abc to 23b4a618, those of the last section too. The verdicts are model-labelled.
The size by name, the `rm -f`, the case `dprintf` and the result of `sendfile` were found laxer, and have been mended. These stay laxer: `test_own_names.py`, the two expectations on listings, which are known issues, and `leaks.py`.
Of 24,960 made-up mixes of leaks, that lets 248 pass, the smallest with four of our objects. Nobody has checked the changes after 23b4a618.

The twenty cgroups that 99819464 took out of `test_a_job_that_fills_two_fifths…` could not be put back. On a loaded machine the job did not start within 180 s, twice in one guest, and once in twenty.

## Version 0.4

| Test | Change | As strict? |
|---|---|---|
| `test_a_login_node_may_use_finished_files` | **It failed in four runs of eight** under load, when the rollback after the `mv` ended the job. The cause is unknown. That one outcome is now expected, as a known issue | **No**, until it is fixed |
| The same | [It is fixed](bugs/moved-output-seems-reopened-on-nfs.md), and that outcome fails again. The move comes as soon as the files are closed | Stricter |
| `test_a_file_that_another_host_has_renamed_keeps_its_writes` (82c0065f, fa65217e) | Its old form is one of six cases. In the others a look-up overtakes the save, or the new file is read. None is expected to fail | Stricter. It does not check that the look-up came |
| `test_protect_nfs_faults.py` (6ad78c33), `test_protect_names.py` (de2cc2b4) | A freeze returns only once it has struck, and a skip for want of root asks `HAS_ROOT` | Yes |
| Two tests of shifted clocks, in `test_protect_stored_time.py` and `test_protect_identities.py` | They also wait in `futex_waitv` | Stricter |
| Four tests in `test_unleased_files.py` | Their reader has read to the end, since [one at position zero now keeps its file](bugs/copy-is-cut-short.md) | Yes: the same path, and the same assertions. A second reader agrees |
| `test_a_serial_step_that_meets_the_time_limit…` | Its `scontrol` lingers, so that SIGINT comes meanwhile. **It failed once** that way, since `std::system` ignored the signal | Stricter |
| `unreachable-extra-host-stops-resume` | It is cured, and in `test_launcher_links.py` | Yes |
| Two waits for "waited 10 s", in `test_protect_shared_hosts.py` and `test_protect_full_nodes.py` | They take any number of seconds, since a third such test met "11 s" under load | Yes, but for that time |
| `test_protect_nfs_faults.py` | Its guests have empty temporary folders too, and its jobs have `--same-files` for the tree. **`test_the_clients_share_an_undo` failed twice**: its checkpoint surveyed the tests' own clone in `/tmp`, over 9p, for 160 s | Yes: the same job, faults and limits. A second reader agrees |
| `their_number_is_bounded`, in `shared_reductions.cpp` | It frees the parent of its duplicates too, since a parent now keeps spare ids and so a segment | Slightly weaker |
| `test_a_host_that_comes_back_keeps_a_file_that_is_still_being_written` | The host joins only once the other program has written after the lag of 1 s. **It failed once**, at a load of 230, probably since that program had had no core since then | Yes: only the set-up has changed |
| `test_a_new_submission_goes_on…` | The second job's log now gets the step's earlier output, so it must have each rank's first line once, and not never | Yes |
| `test_a_step_does_not_pass_for_finished…` | The message's words, and a second submission that has to be refused too | Stricter |
| `test_a_rewind_can_be_taken_back_if…` | The older checkpoint is kept from resuming by a folder in the place of its log. A log that is moved away no longer does that | Yes |
| `test_a_host_that_joins_as_a_spare_keeps_nothing_of_the_job` | The host joins once the move is over. In one run of 12 under load its old file had stayed, probably since it joined during the move | No: that order is not tested |
| `Refusals.AnImageThatIsCutShortIsRefused` | It cuts half, since a large image ends in checksums that the restore does not read | Slightly weaker |
| `test_new_folders.py` | The cases that lost a record on purpose now ask that the record is there, and that another job's file stays. The count of no syncs in a new folder went with that design | Stricter on files, and weaker on syncs |
| `checkpoints.cpp`, the death at `publish` | It knows a buffer by its name, since buffers are no longer sealed | Yes |
| `test_a_folder_that_has_been_given_such_a_number…` | The node is frozen while the number is given away | Yes: only the set-up has changed |
| `holds_much` | A barrier, so that no checkpoint comes before a rank has its size | Yes |
| `FabricProvider.IsToldTheSizeOfALargeJob` | It asked for [a queue that grows with the job](fabric-queue-size.md). Replaced by `HasQueuesOfOneSizeInEveryLargeJob` and `IsToldTheSizeOfALargeJobIfEachPeerCanFillAQueue` | Yes: exact values, for eight cases and not two |
| `test_a_staged_image_that_the_kernel_takes_back_is_written_straight_instead`, `test_ranks_that_grow_take_the_memory_of_a_staged_checkpoint` | Removed with the staged copies. `test_protect_overflow.py` covers what took their place, and the power cuts' `staged` case now mixes loans and files | The code that they tested is gone |
| `test_a_node_with_small_ranks_asks_no_parity_of_full_ones` | The small rank now stays in memory | Yes: it also asks that no node has refused parity |
| `test_nodes_that_share_a_spill_disk_do_not_all_count_on_it` | 36 MiB of each node's room has moved from memory to the disk, since one copy fitted in the memory and needed no disk | Yes: the room is the same |
| `briefly-full-spare-ends-one-copy-job` | It is cured, and in `test_protect_one_copy.py` | Yes: the refusal is certain, and not timed |
| `test_protect_generated_store.py` | Two more seeds, whose still segments overflow. Files that versions share are damaged between jobs | Stricter: the first 12 seeds keep their shapes |
| `commands-exit-unlocks-mapped-file` | It is cured, and in `test_protect_kernel_state.py` | Yes: it also asks that a mapping of another open file gets no lock |
| `rollback-misses-write-to-file-with-only-an-ignored-name` | It is cured, and in `test_removed_open_files.py` | Yes: it has eight more orders, and asks for one inode |
| `test_so_it_is_if_the_kernel_tells_only_the_program[briefly full]` | Replaced by `test_and_if_the_server_has_room_again_at_once`, since the `close` no longer returns before the rollback | Yes: it has six more endings, and ignored files |
| `test_a_rollback_does_not_go_on_without_a_file_that_the_records_show_to_be_lost` | Its stand-in client now stays stale even after a refused link, or the file would not be lost | Yes |
| `rank-that-will-die-is-saved`, `spinning-hang-replaces-good-checkpoint` | Replaced by `tests/jobs/protected_jobs/test_protect_fallbacks.py` | No: without a folder they asked for [the impossible](limits.md#a-checkpoint-of-a-hang-or-of-a-doomed-rank). With one, the job has to end with 0 |
| `test_a_crash_loop_gives_up_no_result_and_no_checkpoint[folder]`, `test_a_checkpoint_from_before_a_noted_signal_is_kept` | Their signal now leads to a fallback. `test_a_fault_outside_the_job_costs_no_result_and_no_checkpoint` and `test_the_user_can_go_back_where_the_job_would_not` take their places | Yes: the first also resumes from the newest checkpoint |
| `three-killed-keepers-lose-the-one-copy` | Replaced by `tests/jobs/protected_jobs/test_protect_lost_copy.py`, with the same fault | No: it asked for [the impossible](limits.md#one-copy-and-the-oom-killer). The job now has to begin again, and end with the right files |
| `test_so_does_one_whose_slow_disk_refuses_it_only_after_the_program_has_ended` | Its program writes by a direct system call. A refused `fwrite` now stops the job before the disk counts as slow | Yes: it reaches the same late refusal, and a new test has the `fwrite` |
| `thawed-rank-writes-past-the-gate` | Replaced by `tests/jobs/faults/test_thawed_writes.py` | No: it asked for [the impossible](limits.md#a-thawed-rank-without---protect). All three ways of writing are now checked under `--protect` |
| `test_a_transfer_that_a_parent_can_divert_saves_the_whole_file` | It asserted the copy of the whole file, which is gone. `test_a_seek_between_the_record_and_the_write_leaves_nothing_behind` takes its place | Stricter: another process does seek in the race, and the rollback's result is checked |
| `harness/leaks.py`, `test_leak_check.py` | A leak passes only if no frame of its stack is ours. It used to go by totals. The test leaks real objects, where it had made-up reports | Stricter: no mix of our leaks can pass |
| `test_own_names.py` | `read`, `close`, `dup2`, `linkat` and `symlinkat` get seven arguments again, since the stand-ins now pass them on | As strict as before it was cut down |
| All that stop or kill a process | The function returns once every thread has stopped or died, or is held in the kernel | Yes. No assertion changes |
| Eight functions, and `test_races.py` | Marked `search`, so `scripts/campaign` runs them, and the gate does not | Yes. They are divided by kind: each draws the moments of its faults against the clock |
| `generated_family.py` | It maps through the descriptors that it locks, where it opened each file anew to avoid a bug. Locked files are mapped before or after the lock, once or twice, and closed at a later step. So each seed draws another history | Stricter, but a mapped memfd or named file now stays open too |
| `test_a_lock_does_not_pass_to_another_mapping_of_its_file` | It has a third mapping, whose descriptor is closed, and also asserts that the lock has come back | Stricter |
| The case `close-after-rollback-unlocks-mapped-file` | It is cured, and in `test_protect_kernel_state.py`. What is left of it is `commands-exit-unlocks-mapped-file` | Yes |
| `test_a_job_that_fills_two_fifths…`, `test_nothing_is_killed_for_memory[growing]` | Each failed in the campaign, and again alone. That one step is now expected to fail, as a known issue, and the other assertions stay | **No**, until the store's tiers are replaced |
| In `test_protect_own_views.py`, `test_protect_staged_views.py`, `test_protect_large_scratch.py`, `test_protect_newcomers.py` and `test_protect_returning_hosts.py`: cases in which a guest tested for, measured or listed a staged or cleaned file, followed a missing link, or read a small file | They expected the job to end. They now expect the first host's answer. One listing no longer has the spare's `part.9`, and one `rmdir` of a full folder now fails | Stricter: the answer is checked, and ending the job fails them |
| The cases there in which a guest needs a missing file's bytes | Their files are now private or large, since a checkpoint holds other small ones. "A listed folder" also reads its file, since the rename alone is now right | The same refusals |
| `test_a_guest_that_has_been_misled_is_not_saved` | No call misleads any longer. `test_nothing_makes_up_for_bytes_that_were_missed` takes its place | Stricter: a later removal excuses nothing |
| Seven cases in `tests/known_bugs/hosts` on staged files | They are cured, and in `test_protect_moved_answers.py` and `test_protect_large_scratch.py`. Two more now show what is left of them | Stricter: most also passed if the job ended |
| `test_sigterm_to_a_minority_with_spares_among_it` | It demanded that two holders of one copy leave in different views. They now leave together. It demands a hand-over before each departure instead | Stricter: every leaver is checked, and none may take a copy that is still needed |
| `test_hosts_that_get_notice_together_share_a_checkpoint_and_a_rollback[disk]` | It waited for a second checkpoint after the departure, which is no longer taken. It waits for the first to reach the shared folder | Yes, with the new tests of resuming from the disks that stay |
| `flush-after-a-loss-voids-the-lost-hosts-disk`, in `tests/known_bugs` | Removed. [No resume can be right there](bugs/flush-after-a-loss-voids-the-lost-hosts-disk.md), and two tests in `test_flushing_again.py` already hold the refusal and its cure | No: it asked for a resume that promise 12 forbids |
| `stolen_signals_in_reads` in `parking.cpp` | It also makes direct calls, through copies of the descriptor and through one that another thread has opened | Stricter |
| `test_an_edit_that_keeps_the_size_and_the_time_is_not_accepted[edited]` | It is expected to fail. [Its fix](bugs/unreadable-output-is-judged-by-time.md) refused ordinary resumes, and was taken back | It asserts the same, and the README lists the bug |
| The fuzzer `leave_notices` | It allows the nodes that a view has admitted, **after it failed once** on such a view | Yes, and it was wrong: it allowed only the founders |
| `test_random_operations_are_undone[0]` of `test_cached_folders.py`, with `--full` | Seed 78 fails each time, and is a known issue | **No**: the even seeds after it do not run |
| `test_the_newest_checkpoint_is_always_resumed` | It finds its two numbers in `tocsin rewind`'s answer by their words, since that now also names a file | Yes |
| `page_layout_test.cpp` | Removed with the layout. `test_protect_packed.py` asserts that memory which rests is not saved again | Yes |
| `test_a_rollback_reads_an_image_once` | Its memory is random, since ones pack to nothing, and its image is on a disk, since one in memory is now mapped | Yes, the same bounds |
| `kill_nodes`, for a loss that nobody proves | The ranks are dead before their agent is. **`test_a_spare_takes_a_dead_nodes_block…` failed once**, when killed ranks had no core until after the eviction, and so still held their lock | Yes: the same assertions |
| `test_a_moved_rank_is_not_misled_by_what_stands_in_for_a_file` | Its five expected failures pass, and three of them may no longer end the job. A refusal may also say "may not be as it was", as for a module that was not surveyed | Stricter |
| `test_a_shared_folder_serves_only_with_the_newest_version` | It ends the job only once the evicted nodes have exited. **It failed once**, when the job had ended before one of them heard | Yes |
| `test_a_mappings_lock_that_may_be_anybodys_is_named` | It asks for its checkpoint once the lock is held. **It failed once**, probably since a periodic one came sooner | Yes |
| `AShardThatCompressesWellIsStoredSoAndComesBackWhole` | It expects the checksum of the units, since that is now a shard's | Yes: the exact value |
| `test_each_image_is_written_once_and_a_new_job_resumes_from_it` | It looks for each 256 KiB of the images in the parts, and not at the parts' size. **It failed twice**, since a part lists the machine's local files, of which other tests had made hundreds | Yes, for images: the same 256 KiB. It no longer bounds the lists |
| `test_the_store_keeps_in_memory_only_an_eighth_of_what_the_ranks_could_grow_into`, `WithADiskItLeavesTheRanksRoomToGrowAndGivesWayAsTheyDo` | The eighth is [no longer the default](memory-limits.md#the-brake). They are now `test_the_store_gives_way_as_the_ranks_grow` and `WithoutABrakeItKeepsOnlyAnEighth` | Yes, with the same assertions, and new tests under real limits |
| `MemoryIsGivenBackFromFreeBuffersFirstAndThenByMovingToDisk` | Replaced by `ItFreesWhatIsUnusedAndThenMovesWhatHasRestedLongest`, since the pool now picks the buffer | Yes: it checks their order too |
| `test_the_store_makes_room_before_the_ranks_come_back` | It shows 10 MiB spare at the rollback, not 40. Its made-up memory does not rise as buffers move, which now looks like ranks that have come back | Yes: the same bound, and what is spare would still do without a rollback |
| `test_old_bytes_that_it_writes_late_miss_the_jobs_file` | It denies the undoer a lease by holding the file open to append, and not to read. A reader of an overwritten file now keeps its inode | Yes: the same late write, and the same checks |
| `test_io_uring_is_refused_by_name`, and the io_uring case of `test_a_change_that_could_not_be_undone_is_refused_by_name` | The call now fails, and the job goes on. `test_a_facility_that_cannot_be_saved_is_missing_and_the_job_says_so_once` replaces both | Yes: no ring is ever made, and the notice names it |
| `test_a_lock_on_a_finished_file_holds_nothing_up` | Exclusive locks are taken through a descriptor that only reads. The cases with one that writes asked for [a wrong answer](bugs/open-file-is-swapped-or-split.md), and now ask that the file stays in place | Yes, for the new rule |
| `test_a_change_after_the_jobs_last_write` | A rewritten file that somebody removes is now put back, which `test_a_file_that_a_finished_command_has_rewritten_may_be_taken` asks for in place of the refusal | Yes |
| `test_an_edit_of_a_large_file_is_kept…`, `test_and_so_is_one_of_a_very_large_file` | They wait for a burst's end by the tracer's descriptors, of which one now stays on a local disk | Yes: only the wait has changed |
| All of `test_protect_full_nodes.py` | Their guests have empty temporary folders. **Four failed in a campaign**, where they [surveyed 16,000 files](memory-limits.md#the-survey-on-a-small-node) that other tests had left in this machine's `/tmp` | The same sizes and assertions. The crowded folder has a test of its own, which is expected to fail |
| `test_nothing_is_killed_for_memory` | A checkpoint may take up to four times the limit for hangs, if the server moves an image's worth of bytes in each. **It failed twice** with empty folders, at 8 MB/s on an overloaded machine. Its expected failure, for a small checkpoint in the folder, is gone | **Not in time**, which was the emulator's. A checkpoint that stands still fails as soon as before, and the small one must now stay in memory |
| `Job.launch` | A resume now [appends to the event log](accounts.md), so the harness empties that log before a new job, as `mpiexec` did. Tests of the appending give `keeps_events` | Yes |
| `test_three_parts_that_are_damaged_in_different_blocks_are_mended` | It was expected to fail. It is now the first of four cases of `test_parts_that_are_damaged_in_different_blocks_are_mended` | Stricter |
| `test_the_ranks_run_on_while_a_flush_keeps_the_memory…` | It waited for the words "10 s", and a loaded machine said "11 s". It takes any number now | Yes, but for that time |
| `test_a_facility_that_cannot_be_saved…` | Its `userfaultfd` has a flag that Linux 4.18 knows, and `memfd_secret` is left out on the imitated 4.18, as io_uring is. **Both failed there**, since the imitation's filter refuses a newer call before the tracer can | Yes. The gate runs all four cases |
| `test_a_scalapack_tester_finds_no_failure` | **`xdsep` failed once**, in the orthogonality of one case on a grid of three. BLACS sums such a row in the order of arrival, and Debian's MPICH failed the same case in 10 of 363 runs. Four such cases may now fail that check. Putting them on grids of two changed the seeds, and `xssep` then failed each time | Their residuals are checked more strictly, and their orthogonality **not at all**. The other 104 cases are as before |
| All in `tests/jobs/in_guests` | Each guest boots with an empty `/tmp`, and has the tree as a network mount. **`test_covered_writes_are_undone…` failed once**, when a survey of this machine's `/tmp` over 9p took 80 s | Yes: no assertion or limit changes |
| `test_ranks_that_leap_a_hundred_times…` | **It failed once**, at leap 60, which met an empty store: a late brake had sent the node [back to the eighth](memory-limits.md#the-brake). No rank was killed. That is now a known issue, reported after all 100 leaps | For kills, yes. Leaps after such a brake test less |
| `test_and_so_is_one_of_a_very_large_file`, `test_and_if_a_killed_child_has_used_the_error_up` | They are no longer expected to fail | Stricter |
| `test_so_it_does_without_a_new_batch_job`, `test_even_if_that_prints_just_the_same` | They were expected to fail. Each now has more cases, of which one is still expected to fail | Stricter |
| `test_a_flood_of_unexpected_messages…` | **It failed under ASan**, with 132 MiB for 128, of which 30 were freed memory in the sanitizer's quarantine. That is now off for this test | Yes: the same limits |
| `test_memory_may_run_short_at_any_moment…` | **It failed once** with sanitized agents, where no shortage that it drew had needed the brake. It then makes more, until one has | Yes: it still asks for a brake |
| `test_a_large_input_on_a_server_that_the_job_adds_to` | It is no longer expected to fail, and has ten cases. The edit waits until the tracer has ended its burst of writes. An edit within a burst has [its own test](limits.md#an-edit-amid-the-jobs-writes) | Stricter |

## After 2543c105

| Test | Change | As strict? |
|---|---|---|
| All that use `thread_held` | It stops the thread only while that waits for work. **`test_sigterm_waits_for_a_slow_last_flush` had hung once**, when the thread was stopped with its queue's lock | Yes |
| Five that list a process's descriptors | They pass over one that closes meanwhile. **`test_the_key_shows_nowhere…` had failed once** for that | Yes |
| `test_protect_other_names.py` | It has the five tests that f059c93b had overwritten, as they were at e21f217d | Restored |
| `test_a_scalapack_tester_finds_no_failure` | The four excused cases need an orthogonality below 10,000, and so no NaN. None failed in 750 runs, so the bound is not from a measured failure | Stricter |
| The generated jobs | "Lost in the midst of" is excused only on NFS, where it is a known issue. `open_bugs.py` has gone | Stricter |
| `test_random_operations_are_undone` on FUSE | Seed 78 has a test of its own, so the even seeds from 80 on run again. They begin on a fresh tree | Stricter |
| `test_a_run_of_0_3_is_handed_over_to_its_copy` | It is `test_a_run_of_0_3_or_later…`, and like the other tests of upgrades also takes 2543c105 | Stricter |
| `Peer.RejectsMalformedFrames` | The unknown kind is 15 and not 99, since a kind has four bits | Yes |
| The schedule simulator | It also compares the signatures at both ends of each transfer | Stricter |
| The fuzzer `status_server` | It runs the agent's loop until the answer comes. **It had failed** on a query for stacks, which needs more than one round | Yes |
| `test_a_file_that_somebody_has_open_for_writing_stays_in_place` | It waits for the undo with one `stat`. **It had failed once**, when the undo moved the file aside between its two looks | Yes |
| `leave_notice_test.cpp` | `Proposer::committed` is now `chosen` | Yes |
| `silent-half-is-evicted-late`, which is expected to fail | It has **a new seed** and size. The old one no longer shows the delay, since leases have shifted the timing. That the cause is the same was not traced | It shows the same 7 s |
| `test_nor_if_the_job_has_given_them_other_names_or_modes`, `test_nor_after_a_resume_or_if_it_has_only_listed_them` | The first is no longer expected to fail, and both assert the refusal's reason | Stricter |
| `test_a_resume_misses_a_file_that_the_last_call_has_renamed` | It was expected to fail, and asked for a refusal or the old result. It now asks for the warning, and that the earlier result is kept | **No**: the new result still differs, as in the known issue on listed names |
| `test_a_signal_that_kills_a_parked_rank_does_not_kill_it_again` | Its two ranks are on two nodes, since a rank now parks only once all of its node's have the library's lock | Yes |
| `Memory.ExcludedRangesComeBackReservedOrPrivate`, now `…OrWithTheirShare` | The library's regions come back shared. It checks the same bytes, and also the offset and the other rank's share | Stricter |
| `test_ranks_that_leap_a_hundred_times_are_not_killed` | Only leaps that meet a full store count, and it is no longer expected to fail | Stricter |
| `AFlushWithoutItsRecordIsNotResumed…` | It removes the count of parts as well as `committed`, as an unfinished flush has neither | Yes |
| `test_a_step_that_begins_again_marks_only_output_that_it_repeats`, now `…leaves_its_output_once` | No form may keep a repeat or a mark | Stricter |
| `test_even_if_that_prints_just_the_same`, `test_a_step_whose_output_is_not_all_there…` | The first is no longer expected to fail. In the second, a new file that would lack lines is refused too | Stricter |
| `Job.launch` | It appends to the output files of an earlier job in the folder, since a run now fills an emptied one again | Tests see the same text |
| Fixed cases in `tests/known_bugs` | Each is replaced by the test that its page in `bugs` names | |
| `test_protect_await.py`, `test_a_table_that_a_skip_has_refilled_is_released` | Calls after a run's end have `--finished`. Two tests have the job write the file that the test wrote before | Yes |
| `test_a_finished_runs_file_is_not_released_while_slurm_has_the_named_job` | It expected 0 for a job that had not made the file, which was the bug. `test_only_the_named_job_releases_a_file_whatever_slurm_says` replaces it | Stricter |
| `test_the_journal_of_a_run_that_was_given_up_goes_when_the_job_finishes` | Its second job has `--adopt-files`, since a fresh start on other disks is now refused | Yes |
| `test_a_copy_that_has_been_changed_is_kept` | It also expects the other result that was made from the removed file | Stricter |
| `test_a_file_that_has_not_been_copied_stays_removed` | It asserted that nothing is kept of a consumed inbox, which was a loss. `test_so_is_a_result_that_is_all_that_is_left_of_the_file` and `test_nothing_is_kept_for_a_file_that_the_job_has_made_or_has_not_read` replace it | **Reversed** |
| `test_a_run_that_finishes_without_its_batch_host_is_requeued_even_with_no_variables` | The host is lost only after a checkpoint that follows the first step. **It had failed once** under load, when the run went back to before that step and rightly ended with none | Yes |
| `test_nor_is_one_that_takes_the_jobs_standard_output_or_error`, `test_a_job_that_only_the_launcher_cannot_reach_is_not_started_twice`, `test_a_fifth_of_the_host_list…`, `test_memory_may_run_short_at_any_moment…`, `test_each_image_is_written_once…`, `test_a_step_whose_output_is_not_all_there…`, and three waits for "waited 10 s" | Each has the remedy that [the review](checks/review-of-changed-tests.md#weaker-than-before) names, or the least of them. The step's test has only the refusal for `>>log` | Stricter |
| `test_a_notice_that_closes_the_login_loses_no_output` | Its checkpoints are asked for. **It had failed three times** under load. By our reading, one came between the login's end and the notice, and the run rightly reported a gap | All four cases still fail at 2543c105 |
| `test_nor_does_one_that_comes_while_a_checkpoint_waits_for_the_output` | A second reader found that the row above had left out this order. It is now an expected failure | With this, yes |
| `test_two_processes_that_listen_at_one_path_are_restored_or_not_saved` | It took either outcome. `test_nor_is_one_whose_path_another_process_has_taken` asserts the refusal and its reason | Stricter |
| The tests of a nameless `3<list` and of `sed -i`, and the long search of inherited descriptors | They have lost their excuses, and gained a second rollback | Stricter |
| `requeue-on-other-hosts-runs-finished-run-again` | It is now `requeue-on-other-hosts-refuses-finished-run`, and fails for the refusal as for a doubled table | Yes |
| `test_a_script_of_steps_leaves_what_the_plain_script_does` | It forces the order of a step's output and errors in one file. **It had failed once** under load, when the plain script had them the other way round | Yes |
| `test_pages_return_to_their_numa_nodes` | Its first part holds ones, since a part of zeros is not loaded. It also runs with huge pages on request | Stricter |
| `test_frequent_calls_do_not_stop_for_the_tracer_after_rollbacks` | It counts `fstat` too | Stricter |
| `test_a_repair_that_fails_halfway_ends_its_replacements`, `test_spare_ids_go_back_with_their_parent` | They use up 2,048 more ids for each rank, since a node has that many more | Yes |
| `tests/fuzz/manifests.cpp` | It gives the outputs' states as pages, and damages those too | Yes |
| `StalledOpens` | It stalls only this test's processes. **`test_a_replacement_waits_for_its_files` had failed once**, with two stalled opens for one. We infer that the second came from another test's survey of `/tmp` | Yes |
| `test_holes_are_neither_read_nor_copied` | It asserted that a copy loses reserved space, which was a bug. It now asserts that the space stays | Stricter |
| `random_rewrites.c` | Ranks take turns on some writes to a shared block. **Seed 66 had once kept 11 bytes** that two nodes wrote at once | **Narrower**, and not yet checked by a second reader |
