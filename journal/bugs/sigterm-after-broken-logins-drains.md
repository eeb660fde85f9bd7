# SIGTERM drained hosts in place of saving the job

**Showed.** With half of its logins broken, the launcher's SIGTERM took the other hosts out, and the job ran on.

**Found by.** The review of b32fbab.

**Cause.** The proxies passed it on as SIGTERM, which means a stop only if most nodes get it.

**Fix.** They pass on SIGPWR, for which any one node asks the whole job to save itself and stop.

**Test.** In `tests/jobs/launching/test_launcher_links.py`: `test_sigterm_saves_the_job_through_one_login`.

**Cost.** None.

Reproducers: sigterm-after-broken-logins-drains
