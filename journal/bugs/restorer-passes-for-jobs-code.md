# After a restore, `tocsin` itself came to count as the job's code

**Showed.** A regression of [the check for an upgrade](upgrade-during-run-hangs-rollback.md), before any release. The next requeue was refused for any changed variable that `tocsin` happens to name. A stripped copy of the same build also counted as another, which changed `/proc/self/exe`.

**Found by.** Two independent testers of that fix, and CI.

**Cause.** Every restore opened the installed program under the tracer, and compared its first page.

**Fix.** It is opened only if it is not the file that runs, and builds are compared by their IDs.

**Test.** `test_a_restore_does_not_make_tocsin_itself_part_of_the_jobs_code`.

**Cost.** None.

Reproducers: `restorer-passes-for-jobs-code`, `reinstall-changes-restored-ranks-exe`.
