# Hosts that joined after a rename of the folder split each checkpoint

**Showed.** A shared `--checkpoint-dir` was renamed under a job of two hosts, and two more joined. Each checkpoint then lay half under each name, and neither resumed.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run).

**Cause.** A newcomer made the missing folder again, and passed for a host with a disk of its own.

**Fix.** A newcomer that finds no record looks for the renamed folder, as a resume does. It takes one that has the running job's locks, and is not a copy.

**Test.** `test_newcomers_follow_a_checkpoint_folder_that_has_been_renamed` in `tests/jobs/protected_jobs/test_protect_joining.py`.

**Cost.** Such a newcomer lists the user's folders above the missing one.

**Left.** The search covers one `mv` within a folder on the path (`launch/renamed_folder.hpp`). After a move to somewhere else, the two folders have to be merged by hand.

Reproducers: join-after-rename-splits-checkpoint-folder
