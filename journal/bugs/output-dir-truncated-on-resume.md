# A resumed job erased its earlier output

**Showed.** After a stop, the same command truncated `node-N.out`, and the first run's lines were gone.

**Found by.** The review of b32fbab.

**Cause.** The copies were always opened with `O_TRUNC`.

**Fix.** A job with `--checkpoint-dir` appends to them. It does so at its first start too, since a host with an empty disk cannot
tell that the job resumes.

**Test.** `test_a_job_that_resumes_keeps_its_earlier_copy` in tests/jobs/launching/test_lost_output.py.

**Cost.** Such a job no longer clears the copies of an unrelated earlier job.

Reproducers: output-dir-truncated-on-resume
