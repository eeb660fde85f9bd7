# A resume did not compare an input that the job had reached by a name of its own

**Showed.** A wrapper staged its input by `ln`, and the user edited it between two runs. The resume gave the old answer. So it did for inputs in a folder that the job had renamed.

**Found by** the outside check of 3982b716, on files (model-run).

**Cause.** Any call on a path made the file an output, and a renamed folder excused all that lay below it.

**Fix.** An output's state says whether its bytes were written, and only that excuses an input. Inputs follow renames, and a hard link's source counts as read. A renamed folder excuses an input only if it is not the folder in which that was read.

**Not taken.** A second look at every input after each checkpoint needs no flags, but asks the file server about thousands of files from every host.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

**Cost.** Such inputs now get checksums, and each new input costs a cached `stat` of its folder. The nodes' notes have format 5.

Reproducers: `hard-linked-input-is-not-compared`.
