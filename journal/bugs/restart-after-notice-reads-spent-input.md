# A restart after a notice found its input spent

**Showed.** A host left, and the job repaired itself. When all ranks then crashed, they started again without `--max-restarts`, read the end of `3<factor`, and summed 160 for 280.

**Found by.** A model, testing as a user would.

**Cause.** a61a2fae allowed that start, but only the flag made anything rewind. It also counted against the flag's limit.

**Fix.** Without the flag the first generation shares the offsets, as before, and later ones get substitutes. The plan counts restarts apart from generations.
The first try threw an error in place of the rewind. That only made the host leave, and the answer was still wrong.

**Test.** `test_it_rewinds_an_inherited_file_without_the_flag` and `test_that_start_does_not_count_as_a_restart`.

**Cost.** The plan has two more bytes. A caller that reads the same descriptor during such a job gets the job's offset at the end.
