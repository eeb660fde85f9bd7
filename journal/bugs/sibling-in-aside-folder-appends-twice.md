# A job that had written in a folder while that was set aside added its lines twice

**Showed.** Two protected tasks of an array shared `results`. A rollback of the one that had made it [set it aside](shared-folder-in-rollback.md), and the other wrote there meanwhile. Once the folder had its name again,
a rollback of that other task left those writes in place, so it repeated its lines, with status 0. If it had taken a checkpoint meanwhile, it could be neither restored nor resumed.

**Found by.** A tester of that fix, which had caused it.

**Cause.** Its undo records, images and list of outputs had the hidden name in their paths. A new file that is not where its record says counts as moved away by the user.

**Fix.** When those are read, a hidden name that has gone gives way to the folder's own, if that is there (`base/aside_name.hpp`).

**Test.** `test_a_protected_sibling_takes_back_what_it_wrote_under_the_hidden_name`, in `tests/jobs/protected_runs/test_protect_working_folders.py`.

**Cost.** Two look-ups for each such path, and none for any other.

**Left.** While the folder is aside, the other task cannot go back to a checkpoint from before. To follow the name that way too was rejected:
images are read before the undo, so the job that owns the folder could take the hidden one for an older folder of that name, which its undo is about to bring back.

**Then.** [Nothing is set aside any more](../left-folders.md).

Reproducers: sibling-in-aside-folder-appends-twice, sibling-cannot-go-back-in-aside-folder
