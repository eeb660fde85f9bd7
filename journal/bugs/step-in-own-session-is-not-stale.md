# A step that was put in under `setsid` made no later one stale

**Showed.** The finished step after it was skipped, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** A run of a script is known by the callers that its steps share, and those ended with the session.

**Fix.** They go on into another session if the parent there is a shell that runs a script.

**Test.** `test_and_if_each_step_has_a_session_of_its_own`.

**Cost.** None.

**Left.** [Steps that are batch jobs of their own](../limits.md#a-step-in-a-batch-job-of-its-own) share no caller.
