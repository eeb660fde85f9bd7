# A shared undo gave a file a folder's time

**Showed.** A file came back with a new time, if a folder had taken its name since the checkpoint and the job had locked something in that folder.

**Found by.** The generated file jobs, on e21f217d.

**Cause.** The record of a live node's lock had no keys, so it stayed in that node's share, though the common pass renamed its folder. That made the path a joint folder, whose times were applied to whatever had the path afterwards.

**Fix.** The record passes its folder, as every other does, and so is common if the folder is renamed. To compare inodes instead would miss a folder that an undo has made anew.

**Test.** `test_a_file_gets_no_time_from_a_folder_that_had_taken_its_name` in `test_side_effects.py`.

**Cost.** None.

Reproducers: shared-undo-gives-file-a-folders-time
