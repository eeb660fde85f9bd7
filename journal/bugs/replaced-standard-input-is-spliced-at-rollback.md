# A rollback spliced two editions of a file on standard input

**Showed.** The user saved the next case as `input` while `model <input` ran. A restored rank 0 read the new file from the old offset.

**Found by.** A model, testing as a user would.

**Cause.** A cut left descriptor 0 out of the held files, though a restore opens it by its path.

**Fix.** It is held and compared like any other. For a rollback to the start, the agent compares the inode that it has.

**Cost.** A fault between an edit of that file and the next checkpoint ends the job, unless `--same-files` names it. Each agent reads up to 64 MiB of it once, for a checksum.

**Test.** `test_a_rollback_gives_rank_0_no_other_edition_of_its_input`.
