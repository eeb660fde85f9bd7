# `tocsin join` for a host that was on its way in lost that host's output

**Showed.** The host joined and got ranks, but all that they printed was lost, and the finished job gave 1.

**Found by.** The outside check of 8ba10940 (model-run).

**Cause.** The command saw no node of that host in the job, so the launcher ended the host's login as stale. That login had just been told to ask for its seats.

**Fix.** A request waits while the host's login is under 30 s old. The command ends once the nodes show. If the login ends first, or grows older, the request is served as before.

**Test.** `test_a_host_that_is_asked_for_again_on_its_way_in_keeps_its_login`, in `tests/jobs/launching/test_protect_readmitting.py`.
