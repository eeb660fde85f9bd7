# After a death, a closed file's folder could not be removed

**Showed.** A rank died while a scratch file's shared pointer was in use. The survivors closed and deleted the file, and `rmdir` of its folder failed.

**Found by.** A check of [an earlier fix](close-after-death-resets-shared-pointer.md) (model-run).

**Cause.** That fix kept the pointer's hidden file until the job ended. A close that fails waits for nobody, so no rank knew when the last survivor was done with the pointer.

**Fix.** Each failed close sets its rank's byte in the hidden file, and then reads the others. The one that finds every rank done or dead removes the file.

**Left.** The file still stays until the job ends if it was made after some rank's close, if a rank dies after the last close without having closed, or if two clients of a file server write their bytes at once and one is lost.

**Test.** `test_the_last_survivor_of_a_failed_close_removes_the_hidden_file` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** Three or four system calls in a close that fails.

Reproducers: failed-close-keeps-folder-from-removal
