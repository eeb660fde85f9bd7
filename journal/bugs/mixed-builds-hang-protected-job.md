# A job hung when one host had another build of the same version

**Showed.** The job started, took no checkpoint, and hung without a word at its first fault.

**Found by.** An independent tester of the operator's tools.

**Cause.** The nodes compared only the release's number. Their messages had changed between two builds of it, and `wire_version` had not been raised.

**Fix.** `wire_version` is raised, and the nodes compare it at start-up. Build IDs are not compared, since hosts may each have compiled the same source.

**Test.** `test_builds_of_one_version_that_speak_different_protocols_refuse_each_other`.

**Cost.** Older builds cannot join this one's jobs.

Reproducers: `mixed-builds-hang-protected-job`.
