# A link in a new folder splits a restored rank's shared pointer

**Showed.** A user renamed the folder of an open MPI file, made a new one of the old name, and put a hard or symbolic link to the file there. A rank was then killed.
After the rollback, its first write by the shared pointer began at 0 and overwrote a synced record. The status was 0.

**Found by.** A tester of [the last fix](renamed-folder-splits-shared-pointer.md), which caused it: cbe9676d keeps both records, with either kind of link.

**Cause**, by reading. `SharedPointer::on_restored` takes the folder at the old path for the pointer's if the file can be reached there. It does not first look whether the folder that it knew still holds the open file.

**Fix.** It notes another folder only if it cannot find the one that it knew.

**Test.** `test_a_link_in_a_new_folder_does_not_mislead_a_restored_rank` in `tests/jobs/mpi/test_shared_pointer.py`.

**Cost.** One more `stat` for each open file at a restore.

Reproducers: link-in-new-folder-splits-shared-pointer
