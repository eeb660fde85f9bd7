# Another JVM on the host refused a Java job's resume

**Showed.** Each JVM opens every other's file in `/tmp/hsperfdata_USER`. The resume was refused, since that file had changed.

**Found by.** A model, testing as a user would.

**Cause.** The open made it an input.

**Fix.** Those folders count as caches.

**Left.** A JVM that starts while the job is stopped removes the ranks' own files there. If they were not carried, the resume fails.

**Test.** `test_another_jvms_counters_are_no_input`.
