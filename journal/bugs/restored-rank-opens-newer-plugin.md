# A restored rank took a newly installed plugin for its own output

**Showed.** A protected rank opened a plugin after its last checkpoint. Another build was then installed under a name of its own, and after a rollback the rank ran that, with status 0.

**Found by** the check of the promises.

**Cause.** A plugin that was written after the process began counts as generated, and is spared. An image keeps the first start's time, so all that anybody had installed since then passed.

**Fix.** A restored process notes the time from its checkpoint to its restore, and what was written then is not its own (`board/process_life.hpp`).

**Test.** `test_what_is_installed_after_a_checkpoint_is_not_a_restored_ranks_own_output` and the test after it, in `tests/jobs/same_code/test_same_code.py`.

**Cost.** One reading of the clock in each checkpoint.

Reproducers: restored-rank-opens-newer-plugin
