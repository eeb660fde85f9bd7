# A restart ran another build of a plugin that had been moved into its search path

**Showed.** A build from before the job was moved, by `mv`, `ln` or the rename of its folder, into an earlier folder of `LD_LIBRARY_PATH`. After a kill the job exited with 0 and a mixed sum.
A tester of recent fixes found it. It came with [the rule that ignores names](../same-code.md#one-rule-contents-and-the-ranks-own-past).

**Cause.** A plugin counted as standing in for another only if it was newer than the job, and a rename leaves a file as old as it was.

**Fix.** It also counts if the two have one name, versions aside, and the change time of the new one, or of a folder that only it is in, is later than the job's start.

**Test.** `test_an_old_build_may_be_moved_before_another` in tests/jobs/same_code/test_same_code.py.

**Cost.** A later process calls `lstat` on the folders above each plugin, and its message to the agent has changed. A job ends if, after a death, a rank opens a namesake that is new to the job
from a folder that has been written to and that a search path names, before it opens its old plugin.

Reproducers: plugin-moved-into-search-path
