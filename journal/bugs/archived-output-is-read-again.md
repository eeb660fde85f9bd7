# A rollback made a result anew from fewer files

**Showed.** A job summed `day*` into a month's file. The user then compressed the days, and a rank died. The job summed the one day that it had written again, and ended with 0.

**Found by.** An attack on c1a43969 (model-run).

**Cause.** A rollback passed over any input that had gone, since a slower run would have missed it too. But the user had acted on what the faster run had done.

**Fix.** A file that was there at the checkpoint, and that the job has read since, is missed like an edited one, even if the job has seen it change before: the job ends before it changes a file, and names it. One that has both come and gone since then is still passed over, as a `STOP` file needs.

**Left.** The job ends, where it could hold such a file and put it back. Resumes and listings [came later](resume-redoes-work-without-archived-output.md).

**Test.** `tests/jobs/protected_runs/test_protect_gone_inputs.py`.
