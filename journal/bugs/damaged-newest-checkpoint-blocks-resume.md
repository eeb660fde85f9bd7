# A refusal for a damaged checkpoint did not name the whole one

**Showed.** One bit was wrong in each of three files of the newest checkpoint. The resume said that it "is lost", and no more. The one before was whole, and a user might have removed the folder.

**Cause.** A job's first search of the disks stops at the newest version, since an older one must not pass for it.

**Fix.** Once all hosts know of the refusal, they search again for an older version, and read it. The message names it, and `tocsin rewind`. The job does not consent to that search's branch, so the disks stay as they were.
To begin the second search any sooner would let a slow host take its result for the first one's.

**Test.** `test_a_resume_that_is_refused_for_damage_names_the_whole_checkpoint_and_gives_up_neither`, in `tests/jobs/protected_runs/test_protect_damage.py`.

**Cost.** Such a refusal reads one more checkpoint.

## Mending block by block

**Cause.** A part had one checksum for each shard and each parity, so one bad bit made a whole piece count as missing.

**Fix.** The index of a part (`TOCSINP7`) has the checksum of each 64 KiB, which the flush computed already. A damaged piece is kept while parity is in use, and serves the units that are intact.
A rebuild leaves such a seat out wherever the others suffice, so a file of garbage costs no more than a missing one. Otherwise it learns the seat's gaps one by one, and solves each block by itself.
The rebuilt shard must still match its own checksum. Parts of earlier releases have no such checksums, and are read as before.

**Not chosen.** To let P and Q vote on each byte needs no new format, but mends nothing once a part is missing too.

**Test.** `test_parts_that_are_damaged_in_different_blocks_are_mended`, in the same file, and `ADamagedPieceServesOnlyItsIntactUnits`.

**Cost.** About one byte in 7,000 on disk, and room for the damaged pieces during a resume.

**Left.** A damaged index, or a read that fails, still costs the whole part or piece.

Reproducers: damaged-newest-checkpoint-blocks-resume
