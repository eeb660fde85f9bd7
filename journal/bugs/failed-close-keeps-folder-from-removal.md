# After a death, a closed file's folder cannot be removed

**Showed.** A rank died while a scratch file's shared pointer was in use. The survivors closed and deleted the file, and `rmdir` of its folder failed.

**Found by.** A tester of [an earlier fix](close-after-death-resets-shared-pointer.md).

**Cause.** That fix keeps the pointer's hidden file until the job ends.

**Not fixed**, and no code was tried. A close that fails waits for nobody, so no rank knows when the last survivor is done with the pointer. To make the file at every `MPI_File_open` would cost all programs that never use it.
The earlier fix stays, since its bug lost data.

**Test.** [`failed-close-keeps-folder-from-removal`](../../tests/known_bugs/mpi/failed-close-keeps-folder-from-removal), which is expected to fail.

**Cost.** None.

Reproducers: failed-close-keeps-folder-from-removal
