# A working folder with a very long path ended a protected job

**Showed.** A protected job whose folder had a path of over 4,096 bytes started, and then ended. The manual did not say so.

**Found by.** A model, testing as a user would.

**Cause.** The kernel does not give such a path back, and a checkpoint has to name the folder.

**Fix.** `mpiexec` refuses before it starts a rank, and says why.

**Test.** `test_a_working_folder_with_too_long_a_path_is_refused_at_once`.

**Cost.** None.
