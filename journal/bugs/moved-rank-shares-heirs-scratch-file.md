# A rank that has moved shares its new host's scratch file (open)

**Showed.** One rank on each host used a scratch file of a fixed name on that host's own disk. None existed yet when a host was drained, so the drain
was allowed. With no spare, two ranks then had one file, and the job exited with 0 and a wrong sum. With a spare it was right.

**Found by.** A tester of the operator's tools.

**Cause.** A move judges only the files that exist at its checkpoint. Nothing notices later that two ranks, which began on different disks, now use one path.

**Fix.** None has been tried. A right result would take a private view of the disk for each logical node. The tracer could instead end the job when families
that began on different hosts write one path in a journal that no other host has signed. But it learns of a family's node only at a cut, other hosts sign only
before a departure, and ranks that merely add to one log in `/tmp`, or write one cache with the same bytes, work today and would have to be told apart.

**Test.** `tests/known_bugs/undo/moved-rank-shares-heirs-scratch-file`, which is expected to fail.

Reproducers: moved-rank-shares-heirs-scratch-file
