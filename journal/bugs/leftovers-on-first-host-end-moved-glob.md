# Thousands of old files on its first host end a moved rank's glob

**Showed.** The user had 5,000 old files there. The moved rank globbed only for its own, and the job ended with 1. It had worked on bc7f3ddb.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** [A listing that is known to be short ends the job](moved-rank-misses-staged-files-beyond-512.md). A listing does not show which names a glob is after.

**Fix.** Not fixed. The rule stays, since without it the same calls give a wrong answer when the old files are inputs.
Only a list of all names would serve both, and every checkpoint would have to hold it. `--same-files` lets the job go on.

**Test.** [`leftovers-on-first-host-end-moved-glob`](../../tests/known_bugs/hosts/leftovers-on-first-host-end-moved-glob), which is expected to fail.
`roots-leftovers-end-moved-glob` showed the same for over 512 files of another user.
