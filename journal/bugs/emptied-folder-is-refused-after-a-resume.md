# A job was refused after `rm -rf saved/*`

**Showed.** A script of `recovery.h` emptied its folder between cases. If the case before had been resumed once, the next was refused.

**Found by.** The outside check of the first fixes after 3982b716, on the store (model-run).

**Cause.** The pattern spares `.tocsin-branch.*`. Since 7997bb99, a branch that named a restored version was taken to show that disks were missing.

**Fix.** A resume leaves a folder for its version on every disk, also on one that holds no part of it. So a branch counts as such a sign only while some folder of a flush is there too.

**Test.** `test_a_job_begins_afresh_once_the_user_has_emptied_a_folder_that_was_resumed_from` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** None.

Reproducers: emptied-folder-is-refused-after-a-resume
