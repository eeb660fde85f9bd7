# A rollback kept the job's own bytes beside a hole that it had punched

**Showed.** One node truncated a file, another filled it, and the first punched a hole in it. A rollback kept up to two blocks beside the hole, though nobody else had touched the file.

**Found by.** `test_an_outsider_loses_no_byte_and_a_job_left_alone_keeps_none` with `--full`, at seeds 40 and 426.

**Cause.** The second node had saved the zeros that it overwrote, and the undo looked for an outsider's edit among them. It tried the later hole first, which matches any zeros, and put back what that had displaced.
The truncation's hole then no longer matched.

A first guess, that a fold of the records had lost the displaced bytes, was wrong: no fold had run.

**Fix.** The second try at a block, which leaves out displaced zeros, also accepts each hole whose bytes are all zero or proven.

**Test.** `test_a_hole_in_another_nodes_write_leaves_nothing_kept`.
