# After a hand-over, a colon in the folder's name let another user's library run

**Showed.** With `--checkpoint-dir /tmp/run-07:40`, every rank preloaded `/tmp/run-07`, which any user can make. With no such file the run failed (`run-in-folder-with-colon-is-not-handed-over`).

**Found by.** The outside check of 3982b716, on security (model-run). Its reproducer is `hand-over-preloads-other-users-library`.

**Cause.** The kept copy put its own path into `LD_PRELOAD` and `LD_LIBRARY_PATH`. The dynamic linker splits those at `:` and `;`, and replaces words such as `$LIB`.

**Fix.** Such a folder is named by a descriptor of `mpiexec`, in `/proc`. A copy of 0.3.0 cannot be mended: it takes its path from `/proc/self/exe`, which resolves every link, and sets the variables itself. A second copy elsewhere would have to be at one path on all hosts, and no such place is known. So it is not run from such a path. Its installation is used if that is still there, and otherwise the user is told to move the folder, which works.

**Test.** `test_the_path_of_a_kept_copy_is_not_split` and `test_a_copy_of_0_3_which_would_split_its_path_runs_once_it_is_moved`.

**Cost.** A run of 0.3.0 in a folder with `;` or `$` in its path has to be moved after an upgrade in place.
