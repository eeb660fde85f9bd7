# A checkpoint folder that had been moved could not be resumed

**Showed.** If the job had removed or replaced a file since its checkpoint, the next run ended, blaming somebody else. A tester of the operator's tools found
it.

**Cause.** Records name the journal's links to removed files by their absolute paths.

**Fix.** Each writer notes the name that the journal has for it, and its records are translated as they are read. An undo's progress goes by the logs' own
names.

**Test.** `test_a_later_job_undoes_a_journal_that_has_been_moved`, in `tests/snapshot/files/test_lost_nodes.py`.

**Cost.** None.

**Then.** That note was a symbolic link to the journal itself, which a tester's backup followed without end. It is now a plain file.

Reproducers: moved-checkpoint-dir-cannot-resume, checkpoint-dir-has-link-loops
