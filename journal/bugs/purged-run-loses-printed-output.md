# The refusal of a purged run destroyed its earlier output

**Found by.** A model, attacking [the new delivery](../script-of-steps.md).

**Showed.** A purge removed a checkpoint's empty records. The resume was refused, the user mended it, and the run succeeded without its first rows in `>table`.

**Cause.** The launcher saw no committed checkpoint, took the run to begin afresh, and removed its copy and the transcripts.

**Fix.** It removes them only if the folder has no part of any checkpoint.

**Cost.** A run that is no step, and has crashed amid its first flush, prints its first lines twice, with a mark between.

**Test.** `test_a_resume_that_is_refused_for_a_purged_record_keeps_the_earlier_output`.
