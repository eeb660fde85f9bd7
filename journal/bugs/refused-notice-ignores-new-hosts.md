# Hosts whose drain was refused did not hand over when replacements joined

**Showed.** Three hosts with notice did nothing for five minutes, beside three idle newcomers, and the checkpoint went with them.

**Found by.** A model, testing as a user would.

**Cause.** The only retry was at `--outage-timeout`.

**Fix.** Notice is a state of the host. It asks again 1 s after each admission, and otherwise after 10 s, 20 s and so on.

**Cost.** Up to five more checkpoints in the five minutes for which a host is refused.

**Test.** `test_a_host_whose_notice_was_refused_leaves_once_another_has_joined`, in `tests/jobs/protected_jobs/test_protect_preemption.py`.
