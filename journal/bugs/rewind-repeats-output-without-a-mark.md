# After a rewind, output repeated with no mark

**Showed.** A run was stopped cleanly, rewound and resumed. Its appended output had a stretch twice, and no line about a rollback.

**Found by.** The second outside check of 3982b716, on the operator's tools (model-run).

**Cause.** A resume left the line out whenever the folder had the mark of a clean stop, whichever checkpoint it went on from.

**Fix.** It is left out only if the journal knows of no later checkpoint, which also covers an older backup of the folder. And `rewind` removes the mark.

**Test.** `test_output_is_marked_as_repeated_unless_the_job_goes_on_where_the_last_has_stopped` in `tests/jobs/protected_runs/test_protect_rewinds.py`.

**Cost.** None.

**Left.** If the folder and the journal both come back from an older backup, nothing knows that the run had gone further.

Reproducers: rewind-repeats-output-without-a-mark
