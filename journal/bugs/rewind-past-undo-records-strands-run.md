# `tocsin rewind` chose a checkpoint to which the files could not go back

**Showed.** A folder came back from a mirror, with checkpoints that the run had dropped. A rewind to one of those voided all later ones, and every resume was then refused.

**Found by.** The second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** `rewind` took any committed version for a usable one.

**Fix.** It finds the run's journal as a job would, and takes only a version that has its `saved` mark there.

**Test.** `test_a_rewind_passes_over_checkpoints_that_only_a_mirror_has_kept` in `tests/jobs/protected_runs/test_protect_rewinds.py`.

**Cost.** None.

**Left.** On a host that does not see the working folder, `rewind` cannot check. The resume is then refused before it removes anything, and removing `.tocsin-branch.*` takes the rewind back.

Reproducers: rewind-past-undo-records-strands-run
