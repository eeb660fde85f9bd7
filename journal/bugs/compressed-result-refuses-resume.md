# OpenFOAM could not resume once its finished output had been compressed

**Showed.** Time folders were compressed after `tocsin await` had released them. The next resume was refused: "somebody else has added `processor0/0.033/U.gz`, which the run had looked for".

**Found by.** [A check of gone inputs](../check-of-gone-inputs.md) (model-run).

**Cause.** OpenFOAM looks for `NAME.gz` before it writes `NAME`. So every result left a note of a missing optional input.

**Fix.** A job that writes `NAME` already drops its note that `NAME` was missing. It now drops those of `NAME.gz`, `.bz2`, `.xz` and `.zst` too.

**Test.** `test_a_compressed_result_is_no_input_that_the_job_had_missed`.
