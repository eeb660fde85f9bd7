# A resume undid somebody else's edit in a file that the job had just renamed

**Showed.** Somebody edited a result, and put its time back. The job then renamed the file, and was interrupted. The resume undid the edit, and exited with 0.

**Found by.** An attack on [the checksums of bursts](idle-chmod-makes-checkpoint-useless.md). It was older than those.

**Cause.** A loss of power may have taken back an earlier job's last call, so its names get a looser check, which left out the ctime.

**Fix.** That check looks for a hidden edit too.

**Test.** `test_so_it_does_before_a_rename_that_was_an_earlier_jobs_last_call`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** An idle `chmod` of such a file, if it has no checksum, is now taken for an edit, as it is for any other output.

Reproducers: rename-hides-outsiders-edit-on-resume
