# A host that joined again ended a job with one copy

**Showed.** Two of six hosts were lost, and the job waited for room. When the first came back, it ended with status 1.

**Found by.** The outside check of bc7f3ddb, on the store (model-run).

**Cause.** The reservation reckoned with two parities for five nodes. One of them was still the larger one for four, so the new parity did not fit. With one copy, a version that fails so late ends the job.

**Fix.** The reservation counts the committed version's parity without the nodes that have joined since. So the job goes on waiting until there is room.

**Left.** With one copy, a spare that has no room for parity still ends the job, and so does memory that is taken after the reservation. The ranks cannot resume, since the version may yet be committed, and a rollback for each try could go on for ever.

**Test.** `test_a_host_that_comes_back_does_not_end_a_job_that_has_no_room_until_the_next` in `tests/jobs/protected_jobs/test_protect_one_copy.py`.

Reproducers: host-that-rejoins-ends-one-copy-job
