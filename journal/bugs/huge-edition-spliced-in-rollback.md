# A rollback read on in a new edition of a huge input

**Showed.** Somebody renamed a new edition over an open input of 200 GiB. It had the old size and time, and differed near its end. After a rollback the rank read on in it, with status 0.

**Found by.** It was left by [an earlier fix](replaced-input-mixed-on-resume.md).

**Cause.** The tracer reads inputs for 2 s a checkpoint. For the rest of a file, eight pieces and the time decided.

**Fix.** The tracer keeps a handle of each input on a local disk that it has not read to its end, so the old edition outlives the ranks. A restore that finds another file under the name compares the rest of the two
(`snapshot/image/input_edition.cpp`). A true copy still passes.

**Test.** `test_a_rollback_compares_the_part_of_a_huge_input_that_has_no_checksum_yet`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Up to 64 descriptors in each tracer. Such a file keeps its space [until the next checkpoint is confirmed](removed-huge-input-keeps-its-space.md), whoever removes it. Each process that finds a copy in its place reads both.

**Left.** In a later job, on another host or on a file server, nobody has the old edition. Its unread bytes are then recorded nowhere, so nothing can tell
a copy from an edition. To refuse both would stop every job whose large input is staged anew for each run, and to read all of it first could outlast the scheduler's warning.

Reproducers: huge-edition-with-old-time-is-spliced

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
