# A rollback turned somebody else's file into zeros

**Showed.** The job made and removed a file, another program delivered an input, and the job consumed that. After a rollback the input held only zeros, with no
message. In other orders the job ended, blaming somebody else. A review of the recorder's code found it.

**Cause.** What had been saved of a file, and that it was new, was remembered by its inode number, and the input had got the same number. The replay of names
took the two for one file as well.

**Fix.** The recorder also compares the file's handle for NFS, or else its time of birth. Records carry the time of birth, by which the replay tells files
apart.

**Test.** `test_a_new_input_is_not_taken_for_the_jobs_file_whose_inode_it_has`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** One more system call for each burst and each removal. The format of undo logs has changed.

Reproducers: none
