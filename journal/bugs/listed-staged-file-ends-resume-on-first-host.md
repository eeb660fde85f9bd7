# A staged file that a moved rank has listed counts as added at a resume

**Showed.** A rank listed a staged folder on a spare. The job was resumed on its first hosts, and ended with 1: "somebody else has added" the staged file. bc7f3ddb does that too.

**Found by.** A test for [another fix](guests-chmod-is-lost-on-first-host.md) (model-run).

**Cause.** By reading, the names that a checkpoint keeps of a listing are those on the disk, without the missing files that the rank was shown.

**Fix.** `InputChecks` passes a file that is in the node's list of staged entries, if the node has run elsewhere since that was noted.

**Test.** `test_a_resume_on_the_first_host_has_what_the_rank_has_done_elsewhere`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
