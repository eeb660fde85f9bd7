# A rollback set a folder's time back over somebody else's removal

**Showed.** A job made a file, and somebody else removed another in the same tick of the clock. After a rollback the folder had its old time, so a program that watches that time missed the removal.

**Cause.** Others' changes were noticed only by a later time, or by a new file's time of birth.

**Fix.** Before a node first changes a folder's names in a version, it logs a hash of them. If the undo does not end with those names, the folder keeps the time of the job's last call in it.

**Test.** `test_a_folder_keeps_a_new_time_for_somebody_elses_change_in_the_jobs_tick`, in `tests/snapshot/files/test_names.py`.

**Cost.** Each node lists each folder that it changes, once between two checkpoints, and an undo lists it again. A folder that the job cannot read keeps the later time.
