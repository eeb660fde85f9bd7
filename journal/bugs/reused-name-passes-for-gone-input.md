# A name that the job had used twice passed for a file that somebody had removed

**Showed.** The job moved a file into another folder and removed it, and later wrote and read a new file of that name. A rollback went back before all of this, and a checkpoint fell between the two files.
The job then said that somebody else had removed the name, and left its earlier results in `tocsin-kept-*`. No file was wrong, and no release had this.

**Found by.** `tests/history/run_generated.py`, with the seed 77007.

**Cause.** A note has no time, so the look after the undo accepts a file at any path that the job's renames connect with the name. It accepted the first file, and watched that one's path from then on.
But it still knew the file by the inode and the folder of the second. So the job's own removal of the first explained nothing.

**Fix.** Once a file is accepted at another path, its inode and its folder are the ones that are followed (`recording/lost_work.cpp`).

**Test.** `test_nor_for_a_name_that_it_has_given_to_two_files_in_turn`.

**Cost.** Two looks at a status, whenever a watched file is found at a new path.
