# A read-only folder in an ignored archive made a rollback fail

**Showed.** The job moved a folder to an ignored path, added a file and made its folder read-only. One kill ended the job with "Permission denied". 0.3.0 went on.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** A change of mode at an ignored path has no record, and the undo removed the additions before it restored the modes.

**Fix.** The undo first makes writable each folder that it removes from, and the one that it renames back. The records of the move then restore their modes.

**Test.** `test_a_folder_that_has_been_made_read_only_there_comes_back`.

**Cost.** None.

**Left.** The archive itself still has to be writable.

Reproducers: read-only-folder-in-ignored-archive-ends-job
