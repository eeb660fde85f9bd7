# One damaged small file made a whole checkpoint useless

**Showed.** With `.tocsin-job` cut short, changed or missing, each resume was refused for a false reason.

**Found by.** A model, testing as a user would.

**Cause.** That file had no checksum and no copy.

**Fix.** It has a copy whose name is its checksum, from which each launch mends it.

**Cost.** One more file in the folder.

**Test.** `test_a_damaged_record_of_the_job_is_mended`.
