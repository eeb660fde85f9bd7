# A link in a new folder splits a restored rank's shared pointer (open)

**Showed.** A user renamed the folder of an open MPI file, made a new one of the old name, and put a hard or symbolic link to the file there. A rank was then killed.
After the rollback, its first write by the shared pointer began at 0 and overwrote a synced record. The status was 0.

**Found by.** A tester of [the last fix](renamed-folder-splits-shared-pointer.md), which caused it: cbe9676d keeps both records, with either kind of link.

**Cause**, by reading. `SharedPointer::on_restored` takes the folder at the old path for the pointer's if the file can be reached there. It does not first look whether the folder that it knew still holds the open file.

**Fix.** None has been tried. One would note another folder only if `follow_folder` fails.

**Test.** [`link-in-new-folder-splits-shared-pointer`](../../tests/known_bugs/mpi/link-in-new-folder-splits-shared-pointer), which is expected to fail.

Reproducers: the test.
