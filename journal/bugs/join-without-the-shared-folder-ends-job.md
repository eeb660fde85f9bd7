# A host that joined without the shared folder ended the job

**Showed.** It took over ranks whose images were in that folder, and the job ended with "cannot open .tocsin-images".

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** Nothing checked that an heir could read the images, and a failed read counted as the loss of the version.

**Fix.** [The check of a move](../moving-ranks.md) has each host look for one of the images. After a loss, a host that cannot find an image of this job is excluded, and another is tried.

**Test.** `test_a_newcomer_that_lacks_the_folder_with_the_images_gets_no_ranks`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** One `open` on each host for each planned move.

Reproducers: join-without-the-shared-folder-ends-job
