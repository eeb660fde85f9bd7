# `futex_waitv` timed out at once after a resume

**Found by.** An attack on 91a11a86 (model-run), with 15 kinds of wait.

**Cause.** Its deadline was not translated to the host's clock. On a host with less uptime it would have waited far too long.

**Fix.** It is diverted like the other waits until an instant, in ranks and in their commands.

**Test.** `test_protect_stored_time.py`, and `test_commands_share_their_ranks_clock_on_a_host_with_another_uptime`.
