# The flood model went on from the checkpoint of another coast

**Showed.** A dyke was added to the bathymetry, and the same command gave the answer of the coast without it, with status 0.

**Found by.** An independent tester of the operator's tools.

**Cause.** The model knew a coast by its bed at five points on the diagonal.

**Fix.** It also takes a checksum of the whole raster and its extent.

**Test.** `test_a_checkpoint_of_a_coast_that_differs_in_one_corner_is_refused`.

**Cost.** Older checkpoints of a run with `--bathymetry` are refused.

Reproducers: `flood-resumes-on-another-coast`.
