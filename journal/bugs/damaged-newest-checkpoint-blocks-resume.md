# A refusal for a damaged checkpoint did not name the whole one

**Showed.** One bit was wrong in each of three files of the newest checkpoint. The resume said that it "is lost", and no more. The one before was whole, and a user might have removed the folder.

**Cause.** A job's first search of the disks stops at the newest version, since an older one must not pass for it.

**Fix.** Once all hosts know of the refusal, they search again for an older version, and read it. The message names it, and `tocsin rewind`. The job does not consent to that search's branch, so the disks stay as they were.
To begin the second search any sooner would let a slow host take its result for the first one's.

**Test.** `test_a_resume_that_is_refused_for_damage_names_the_whole_checkpoint_and_gives_up_neither`, in `tests/jobs/protected_runs/test_protect_damage.py`.

**Cost.** Such a refusal reads one more checkpoint.

**Left.** A part has one checksum for each shard, so parity cannot mend three shards that are damaged in different blocks. That needs a checksum for each block, and a new format of parts.

Reproducers: damaged-newest-checkpoint-blocks-resume
