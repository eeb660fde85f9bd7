# An upgrade went unnoticed if the old program still had a name

**Showed.** The next rollback ended the job. Conda and `cp -al` leave such hard links.

**Found by.** An independent tester of [the fix before](restorer-passes-for-jobs-code.md).

**Cause.** That fix took a program with any link for the installed one.

**Fix.** The inodes are compared.

**Test.** `test_a_rollback_does_not_use_a_newer_installation[True]`.

**Cost.** None.

Reproducers: `upgrade-with-a-link-left-ends-rollback`.
