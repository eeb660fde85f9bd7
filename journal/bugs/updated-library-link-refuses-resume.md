# A library's link that was moved to a new edition refused the resume

**Problem.** While a run is stopped, `make install` adds `libf.so.1.1` and moves the link `libf.so.1`, or a site moves its `current` link. The resume was refused, although it went on if the old file was also removed.

**Cause.** A link that had led to code outside the system's folders had to lead to the same code.

**Fix.** It may also lead to another edition of that library: one whose name agrees up to `.so`, or where both have the link's name as their soname. The run goes on with the edition that it had loaded, and says so.

Allowing every link to a library would pass `physics.so`, pointed from one model to another, as the same case. That is still refused.

**Test.** `tests/jobs/protected_runs/test_protect_maintenance.py`.
