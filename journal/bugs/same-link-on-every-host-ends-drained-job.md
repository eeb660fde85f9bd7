# A link that was the same on every host ended a drained job

**Showed.** The user had made `$TMPDIR/data` on each host. A rank followed it for the first time after its move.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Nothing told which links the rank's first host had had, so it was refused all that it had not followed before.

**Fix.** Each host [notes what was staged on its disks](../own-views.md), and a guest may follow a link with the same text.

**Test.** `test_a_guest_follows_a_staged_link_for_the_first_time`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** See that page.

Reproducers: same-link-on-every-host-ends-drained-job
