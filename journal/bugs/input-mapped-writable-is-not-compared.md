# A resume did not compare an input that had been mapped with leave to write

**Showed.** `numpy.memmap` maps so by default. The user edited the file between two runs, and the resume gave the old answer.

**Found by** the outside check of 3982b716, on files (model-run).

**Cause.** A call that might change an input made the node forget it.

**Fix.** Such a call only marks the input. The first cut at which it is not held for writing keeps it if its bytes are still the same.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** With `--checkpoint-dir`, that cut reads an input that was overwritten at its old size once more.

Reproducers: `input-mapped-writable-is-not-compared`.
