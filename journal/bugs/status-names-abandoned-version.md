# `tocsin_get_status` named a version that the job had gone back past

**Showed.** After `tocsin_restore_older`, `in_memory` and `on_disk` still gave the lost version until the next one was confirmed. A program that polls them was told that a step was safe which was on no disk.

**Found by.** The check of the promises, row C8. The check before had met it too, and had taken it for a fault of its own.

**Cause.** Watermarks only advance, and the call gave their labels as they were.

**Fix.** A version that is newer than the restored one, and older than that restore, is given as `TOCSIN_NO_VERSION`.

**Test.** `test_a_job_that_begins_afresh_is_not_told_that_the_lost_version_is_safe`. Its program checks this after every restore, in the other tests too.

**Cost.** None.

Reproducers: `status-names-abandoned-version`.
