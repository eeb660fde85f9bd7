# A host that joined hung a rollback to an older version on disk

**Showed.** Seven hosts had their own folders, with version 2 in memory and 1 on disk. Three lost power, restarted and joined. The old nodes logged a rollback to 1, and stood still for good, with no word of a wait.
So did a job with a shared folder, if a host joined while the rollback searched it.

**Cause.** Going back past a version makes it void, so the store first waits for every node to find that its files can go back. An agent says so in the undo phase.
A newcomer is in the store's view at once, but in no plan until the job has run again. It never reached that phase.

**Fix.** A newcomer's store abstains until its agent begins a rollback (`protocol/checkpoints/onlooker.hpp`). No plan names a host before that. The newcomer still records the history on its disk.

| Not chosen | Why |
|---|---|
| The newcomer's agent consents when it is welcomed | The version may be chosen later, and nobody is welcomed during a resume |
| The newcomer's store consents, like a node in the plan | If the undo is refused and the old nodes leave first, it alone would make the newer versions void. So at least one node must really consent |
| The root counts only the plan's hosts | The store knows nothing of plans, and a new root would have to learn the plan |

**Test.** `test_hosts_that_restart_and_join_bring_an_older_checkpoint_back` and `test_a_host_may_join_while_a_rollback_searches_a_shared_folder`, in `tests/jobs/protected_jobs/test_protect_silent_racks.py`.

**Left.** No test has a host join during a resume, or outlive a refused undo. The simulator's model of the store has no onlookers.
