# A moved rank missed a file that was staged on its first host

**Showed.** It found none on the spare, took its default, and the job ended with 0.

**Found by.** The outside check of e21f217d, on hosts (model-run).

**Cause.** A guest's miss was checked only against the files that the job had used.

**Fix.** It is also checked against [what was staged there](../own-views.md). The bytes have gone with the host, so the job ends, and names the file.

**Test.** `test_a_guest_is_not_misled_about_a_staged_file_that_it_has_never_opened`, in `tests/jobs/protected_runs/test_protect_own_views.py`.

**Cost.** See that page.

**Left.** A listing still lacks such a file without a word, since `rm -r` of the folder lists it too.

Reproducers: moved-rank-misses-staged-input
