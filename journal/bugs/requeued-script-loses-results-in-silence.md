# A requeued script deleted the first allocation's results, and nothing said so

**Showed.** A batch script cleared old results and then ran the model. The scheduler ran it again from the top. The model resumed after the deleted outputs, and ended with 0.

**Found by.** A study of the work around a run, with OpenFOAM's usual script (model-run).

**Cause.** A resume found that closed outputs had gone, and only noted that, in case the job opened one.

**Fix.** It counts the outputs of the run that have gone, and those that have been changed, and names twenty of each. Where all hosts share the files, the host of rank 0 speaks for them.
[The manual](../../docs/clusters.md#with-slurm) shows how to keep an earlier step from running twice.

**Not taken.** To refuse. Users move finished results away between allocations, and that looks the same as a removal.

**Test.** The first two of `tests/jobs/protected_runs/test_protect_resume_notices.py`.

**Cost.** None: a resume already compared these files. An empty output is taken for a mark, and is not named.

Reproducers: requeued-script-loses-results-in-silence
