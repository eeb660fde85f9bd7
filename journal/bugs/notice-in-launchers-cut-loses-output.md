# A notice during the launcher's cut took the host's output along

**Showed.** One host got SIGTERM while the launcher was cut off from all. Its lines never came, and the run ended with 1.

**Found by.** A model, testing as a user would.

**Cause.** The hosts that stay noted gaps of their own. The flush that passes this news on made the leaver note one too, so it no longer withheld the checkpoint.

**Fix.** That flush is tentative, unless the host has a gap already.

**Cost.** The work since the last checkpoint, as after a crash.

**Test.** `test_a_notice_while_the_launcher_is_cut_off_loses_no_output`, in `tests/jobs/launching/test_protect_spot_pool.py`.
