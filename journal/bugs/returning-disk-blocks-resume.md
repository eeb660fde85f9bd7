# A returning disk blocked a resume

**Showed.** The power failed when one disk of five had a flush's commit record. The next job lacked that disk, resumed from a salvaged copy of the same version, and removed the flush as unfinished.
It was cut short too. With the disk back, the third job refused to resume.

**Found by.** The simulator, in about one run of 1,500.

**Cause.** A search stopped at the newest committed flush if most of its parts were missing, since the missing disks might have gone on.

**Fix.** If a branch record shows that a later job resumed that version without this flush, the search leaves out the disks that have its record. The others must then make a majority by themselves, and only that version is taken.
To count the returning disk in the older majority was rejected: if the flush had been confirmed, its record may be all that shows so.

**Test.** `TheLoneCommitRecordOfAReturningDiskDoesNotBlockAResume` in `tests/protocol/checkpoints/simulation_test.cpp`.

**Cost.** None.

Reproducers: returning-disk-blocks-resume
