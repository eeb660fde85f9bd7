# Memory that never changed overfilled a folder with room for three versions

**Showed.** With room for 3.4 versions, the third flush failed, and the job could end for lack of room.

**Found by.** A model, testing as a user would.

**Cause.** Each flush copied the still segment, and the original stayed too. The plan asked the folder for room for a segment that it would only link, and its refusal forced a new segment.

**Fix.** The plan asks for what it will write, and only a lack of memory forces a new segment. Where less than 16 versions would fit, a flush reads the original back and keeps it, unless an older flush depends on it.

**Test.** `test_a_folder_with_room_for_three_versions_takes_every_flush_of_memory_that_rests` in `tests/jobs/protected_jobs/test_protect_room.py`.

**Cost.** In such a folder, damage to that file spoils one flushed version as well as the newer ones that have not been flushed.
