# A moved rank's glob misses its staged inputs

**Showed.** After a host's loss, `for f in /tmp/part.*` found none of the inputs that were staged there. The job ended with 0 and an empty result.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** `OwnViews::fails` compares nothing for a listing. It needs a look-up by name, which a glob never makes for a name that it has not seen.

**Fix.** A listing [shows the missing files](../own-views.md#listings), so a glob finds the name, and its open ends the job. Of a folder with too many names for the survey, 16 are noted.
A rename of the folder, and a failed rename onto it, used to turn the guard off too.

**Test.** `test_a_guest_does_not_miss_the_inputs_that_it_finds_by_a_listing` and the next, in `tests/jobs/protected_runs/test_protect_staged_views.py`.

**Cost.** Staged folders and links that a guest lists are made on its new host, and stay there.

Reproducers: glob-misses-staged-inputs-of-moved-rank
