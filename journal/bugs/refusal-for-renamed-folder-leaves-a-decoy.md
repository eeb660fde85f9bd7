# A run began afresh when its folder was moved back after a refusal

**Showed.** `ck` became `ck.old` after a crash, and the same command was refused. That had made `ck` again, so `mv ck.old ck` put the run inside it. The next command began afresh, and voided the checkpoint.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** The search for a renamed folder did not look inside the folder itself.

**Fix.** [The wider search](folder-moved-far-starts-afresh.md) begins there. The command is refused again, and names `ck/ck.old`.

**Test.** `test_nor_does_it_if_the_folder_is_moved_back_into_what_the_refused_job_has_made` in `tests/jobs/protected_runs/test_protect_rewinds.py`.

Reproducers: refusal-for-renamed-folder-leaves-a-decoy
