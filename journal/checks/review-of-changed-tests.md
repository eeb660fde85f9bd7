# A review of the changed tests, up to ce706814

A model that had made none of the changes compared [the record of changed tests](../changed-tests.md) with the diffs. The verdicts are model-labelled.
Nothing was built or run, so no remedy below has been tried. A row that is named nowhere on this page agrees with its diff, and is as strict.

## What was read

| Range | What |
|---|---|
| de2cc2b4 to 2543c105, the rows of "Version 0.4" | Commit by commit, each hunk in `tests`, `sim` and `models` that removes or alters a line of code, with up to 14 lines of each run that it adds. In Python tests and test programs, also the first lines of each insertion into existing code |
| 2543c105 to ce706814, the rows of "After 2543c105" | The whole diff of the files that were changed or removed, and the notes from which those rows are written |
| e21f217d and ce706814 | The names of all Python test functions, by file: 1,820 and 2,607 |

`tests/slow.txt` was left out. [The last section](#not-checked) lists the rest.

## Weaker than before

These are still weaker at ce706814. "Recorded" is what the test's row says of its strictness.

| Test | What it no longer shows | Recorded | What would make it as strict |
|---|---|---|---|
| `test_nor_is_one_that_takes_the_jobs_standard_output_or_error` (66c3b2bd) | That the file of standard error is released after a success. Only `result` is awaited | **No row** | Await `errors` too. If that fails, it is a bug of `tocsin await`, and needs an expected failure |
| `finish_two_days` in `test_protect_readers.py` (c1a43969) | An archiver or a lock that comes just after the close. Its callers now wait until the tracer has noted the close, unless the file stays open or mapped. d16ef343 later fixed a bug on NFS in that same moment | **No row** | Run the archivers without `await_note_of_close` too |
| `Packing.BlocksOfEveryWidthAndLengthComeBack`, `test_zeros_take_no_room_and_smooth_numbers_little` (af66bd0b) | Over 1,500 blocks had to pack, and now over 1,000. Two random fields and eight smooth ones could take the room of 4, and now of 6. The commit's message names neither. Both bounds came with 855af906, and may never have held | **No row** | Put them back, or record the measured values and set the bounds just beside those |
| `test_a_job_that_only_the_launcher_cannot_reach_is_not_started_twice` (4c1f7133) | That SIGINT ends a launcher which is waiting to resume. The job now finishes instead, and no test in that file sends SIGINT | **No row** | Keep both endings as cases |
| `test_a_fifth_of_the_host_list_may_be_lost_after_hosts_have_come_back` (7a080469) | That the first checkpoint asked for after the hosts' return outlives the loss. It is now the second | **No row** | Read the status after the checkpoint of `survive_loss_of` |
| `test_memory_may_run_short_at_any_moment…` (e2ee7368) | That a brake came amid the drawn checkpoints and rollbacks. One that is forced afterwards now passes | "Yes" | Draw further turns, with their kills, until one has braked |
| `test_each_image_is_written_once…` (fa534b45) | Any bound on the parts' size. It looks for 256 bytes from each 256 KiB, and leaves out samples with at most 100 distinct values. It would pass with no sample, or with a compressed copy | "Yes, for images" | Give the job an empty `/tmp` and put the bound back. At least assert that there are samples |
| `test_a_step_whose_output_is_not_all_there…` | That a step with a missing transcript can still be skipped somehow. The case `>>log`, with status 0, became `>log`, with status 1 | "Stricter" | Assert the refusal for `>>log`, and status 0 for a log that already has the output |
| `test_a_signal_that_kills_a_parked_rank…` | The two ranks on one node | "Yes" | Add a case of one node, whose slow rank is held after it has the library's lock |
| `Job.launch`, which now appends | No second `Job` in a folder meets an emptied output file any longer. Only tests that empty one themselves do | "Tests see the same text" | Empty the files in one test of a resume, and expect the earlier lines once |
| `test_a_job_that_fills_two_fifths…` | A checkpoint after the rollback. Its `pytest.xfail` cannot show a cure | "No, until the store's tiers are replaced". They were, in 4cc5529c, and 8135055a put the excuse back | Fix the shortage, and remove the excuse |
| `test_a_scalapack_tester_finds_no_failure` | Four cases may reach an orthogonality of 10,000, where the tester allows 50 | "Stricter", which is true only against b3a412ee | Make the order of the sums fixed for this tester, and drop the excuse |
| `test_ranks_that_leap_a_hundred_times…` | Before 807d3450 each leap had to meet a full store. Now 100 of 200 may meet a small one. It does count 100 that meet a full one | "Stricter", which is true only against 807d3450 | Allow a small store only for the checkpoints that the pool holds back after a late brake |
| `test_nothing_is_killed_for_memory` | A checkpoint within one limit for hangs. It may take four | Rightly | Keep the old limit where the campaign has the machine to itself |
| `Refusals.AnImageThatIsCutShortIsRefused` | An image that lacks its last byte of data | Rightly | Cut the table of checksums and one byte more |
| `their_number_is_bounded` | That the segments go while the parent lives | Rightly | Keep the parent, and expect exactly its one segment |
| `test_a_new_file_costs_one_sync_at_most` (33b53fc2) | The bound of 50 in a new folder, and any count in an old one | Only the first | Put back the case with a checkpoint after the `mkdir` |
| Three waits for "waited 10 s" | The time: any number passes | Rightly | Ask for at least 10, and for less than the limit for hangs |
| `test_a_host_that_joins_as_a_spare_keeps_nothing_of_the_job` | A join during the move | Rightly, but the row's "not tested" is out of date: `test_nor_does_one_that_joins_amid_a_rollback` is a strict expected failure | Fix that bug |
| `test_a_resume_misses_a_file_that_the_last_call_has_renamed` | It asked for a refusal or the old result, and was expected to fail. It passes with a different result, a warning and a kept copy | Rightly | Keep the old demand beside the new one, as an expected failure |
| `test_random_operations_are_undone` on FUSE | The even seeds from 80 on, on the tree that the earlier ones have left. The test of seed 78 cannot show a cure | Rightly | Fix the sync, and run one series again |
| The eight functions that are marked `search` | Seven ran without `--full`, and the gate now leaves them out | "Yes": true of their text | Keep one case of each in the gate |
| `thawed-rank-writes-past-the-gate`, `three-killed-keepers-lose-the-one-copy`, `rank-that-will-die-is-saved`, `spinning-hang-replaces-good-checkpoint`, `flush-after-a-loss-voids-the-lost-hosts-disk` | Their demands. The first two have replacements with the same fault, which ask for less | Rightly | Keep each as an expected failure for as long as a promise asks for it |

## Unrecorded, and not weaker

| Change | Verdict |
|---|---|
| "Another program in a cache", in `test_protect_moved_answers.py`, was marked as an expected failure in 966e7d8c | 3e929634 took the mark off |
| 4cc5529c removed the planted bug "A round leaves some images out of the folder", and the simulator's check "avoids the folder" | The code that they tested is gone |
| 47bc8e65: in the checker of checkpoints a departure uses up no promised loss, and nodes with notice do not count as staying | Stricter in the first. The second applies only to the new sweep |
| 252fa17b gave `first-read-of-large-broadcast-input-ends-moved-job` a loss in place of a drain, and `leftovers-on-first-host-end-moved-glob` 20,000 files in place of 5,000 | They show what was left of their bugs. The row says only that "two more" do |
| c6ff74cc leaves the new file `program` out of a check of times in `test_protect_nfs_outsiders.py` | The old files are checked as before |
| e7f809ab: the generated jobs split some writes into many | Wider |
| 15 cases left `tests/known_bugs` with no row, in 5f2b8e96, fc400746, f9cf7797, 5ad3aec0, 61ca575a, b36cc4ac, 3af01046, f059c93b, 37814a6d, 53b36cac and 91a11a86 | Not compared with their replacements. No file names `rollback-drops-store-into-mapped-file` or `hidden-quota-on-slow-disk-loses-output` any longer, so their pages should say which tests took their places |
| After 2543c105, the simulator checks leases at each eviction, and `sim/checkpoints/rounds.cpp` draws whether a stored version is whole | Stricter. The draw changes what each seed does |
| After 2543c105, a case in `tests/known_bugs` can be left to the campaign | 16 are, and none of them was in 2543c105 |
| `test_protect_await.py`: looks after a run's end have `--finished`, and a failing `squeue` means pending | As strict, for the new interface. It needs a row |
| `test_a_finished_runs_file_is_not_released_while_slurm_has_the_named_job`, now `test_only_the_named_job_releases_a_file_whatever_slurm_says` | The old test was wrong: it released a file for a job that had not made it. The new one is stricter. It needs a row |
| `test_a_file_that_has_not_been_copied_stays_removed`, now `test_so_is_a_result_that_is_all_that_is_left_of_the_file` and `test_nothing_is_kept_for_a_file_that_the_job_has_made_or_has_not_read` | The old test was wrong: it asked for the loss of the last trace of an input. The first new one should compare all that is kept, as the old one did, and not one entry. It needs a row |
| `test_a_copy_that_has_been_changed_is_kept` also expects `run/start` | As exact as before. It needs a row |
| `test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own`, `test_freed_requests.py` and `Options.EachMistakeIsNamed` have more cases | Stricter |

## Wrongly described

| Row | What the diff shows |
|---|---|
| `test_protect_nfs_faults.py`, "its jobs have `--same-files`" | af249670 took that flag out again |
| `test_an_edit_that_keeps_the_size_and_the_time_is_not_accepted[edited]`, "expected to fail" | It has had to pass since de7558b0 |
| `test_the_store_keeps_in_memory_only_an_eighth…`, "with the same assertions" | The bound of 32 MiB is the same. It held at once with 200 MiB spare, and is now awaited with none. With 200 MiB the opposite is asserted, as the new design wants |
| `test_a_node_with_small_ranks_asks_no_parity_of_full_ones` | It was also renamed, as below |
| `commands-exit-unlocks-mapped-file`, "it is cured" | Its test is skipped before Linux 5.6, and `generated_family.py` keeps its locked descriptors from commands on every kernel. It should do so only on those |
| `leave_notice_test.cpp`, "`committed` is now `chosen`" | `committed` still exists, and now also waits for leases. `chosen` has the old meaning, so the tests are as strict |

## The Python tests of e21f217d that have gone

Twelve names are gone. Six more tests have only moved: five from `test_protect_link_counts.py` to `test_protect_other_names.py`, which is the old file byte for byte, and `test_a_resumed_job_holds_no_delegation` to `test_protect_nfs_delegations.py`.

| Test | Why | As strict? |
|---|---|---|
| `test_a_drain_is_refused_if_the_files_would_not_fit` | Now `…is_refused_only_if_the_files_would_fit_nowhere` | Yes: the refusal stays, beside a drain that has to succeed |
| `test_a_file_that_only_a_node_of_the_same_host_can_reach_keeps_its_node` | Now `…keeps_its_ranks_on_that_host` | Yes: the host's last node gets the same refusal |
| `test_a_long_message_is_not_copied_and_its_buffer_is_registered_once` | Now `…its_receive_buffer_is_registered_once`, since send buffers no longer stay registered | Yes: an exact count |
| `test_a_node_that_freezes_among_calls_by_path_is_harmless_or_named` | Now `…is_harmless` | Stricter: a refusal fails it |
| `test_a_temporary_file_is_gone_for_other_hosts_once_it_is_closed` | It was expected to fail. Now `test_a_temporary_file_leaves_the_server_once_it_is_closed` | Nearly: it waits, where the old one looked once |
| `test_a_node_with_small_ranks_asks_no_parity_of_full_ones` | Now `…asks_only_the_parity_that_full_ones_have_room_for` | Yes, for the new store |
| `test_a_staged_image_that_the_kernel_takes_back_is_written_straight_instead` | Staged copies are gone | Nothing is left to test |
| `test_ranks_that_grow_take_the_memory_of_a_staged_checkpoint` | The same | Its fault still applies: ranks grow under a real limit while the file server stalls amid an image. It could come back without its two assertions on messages |
| `test_the_store_keeps_in_memory_only_an_eighth_of_what_the_ranks_could_grow_into` | Now `test_the_store_gives_way_as_the_ranks_grow` | For the new design. Only a unit test has the eighth |
| `test_io_uring_is_refused_by_name` | Now `test_a_facility_that_cannot_be_saved_is_missing_and_the_job_says_so_once` | Yes |
| `test_the_readme_names_each_case_and_no_other` | Now `test_the_readme_lists_what_the_tests_describe` (ed178eac). It has no row | Stricter: it compares the whole text |
| `test_a_run_of_0_3_is_handed_over_to_its_copy` | Now `test_a_run_of_0_3_or_later_is_handed_over_to_its_copy` | Stricter |

## Not checked

| Rows | What was not read |
|---|---|
| "After e21f217d", "After a61e0e5b" and "After bc7f3ddb" | Their changes are the one commit de2cc2b4. Only the first five tests of the table above and `test_protect_names.py` were read in it |
| `close-after-rollback-unlocks-mapped-file`, and "Seven cases in `tests/known_bugs/hosts`" | The old scripts, and which tests took their places |
| `commands-exit-unlocks-mapped-file`, `rollback-misses-write-to-file-with-only-an-ignored-name` | The old scripts. The new tests were read in part |
| `rank-that-will-die-is-saved` and `spinning-hang-replaces-good-checkpoint` | The old scripts, and most of `test_protect_fallbacks.py` |
| `flush-after-a-loss-voids-the-lost-hosts-disk` | The two tests in `test_flushing_again.py`. Nor was it checked, for any of the five removed cases, that its demand is impossible |
| `page_layout_test.cpp` | The removed file |
| "Two tests of shifted clocks" | The one in `test_protect_stored_time.py` |
| `test_a_lock_does_not_pass_to_another_mapping_of_its_file` | Its old form |
| The staged copies, and "All of `test_protect_full_nodes.py`" | `test_protect_overflow.py`, and the test of the crowded folder |
| `silent-half-is-evicted-late` | Whether the new seed shows the same cause. Its bound of 5 s is unchanged |
| "Fixed cases in `tests/known_bugs`" | All of them |
| Tests that were both added and changed after 2543c105, such as `test_a_table_that_a_skip_has_refilled_is_released` | Their changes, which a diff of the two ends does not show |
| `test_the_journal_of_a_run_that_was_given_up…`, which is to get `--adopt-files` | That change is not in ce706814 |

No reason that a row gives for a failure was checked.
