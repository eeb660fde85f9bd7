# Another user could replace the runtime that a run was handed over to

**Found by.** A model, reading the code.

**Showed.** By reading only. An old installation was checked by `stat`, and then run by its path. Its libraries and the folders above it were not checked, nor those above a kept copy. For 0.2.0 the path is text from an image.

**Cause.** The check covered four entries, and not the way to them.

**Fix.** `launch/upgrades/trust.hpp` checks each file and each folder above it, on a path that has no links. To run by descriptor would not do, since the other hosts and the dynamic linker use the path. A copy may lie below a folder of one of the user's groups, or every run in a project's folder would be refused after an upgrade. [A rename by the user](kept-copy-loads-libraries-by-path.md) is still open.

**Cost.** A stored run below a folder that strangers can change has to be moved before it goes on.

**Test.** `test_an_installation_that_others_can_change_is_not_run` and `test_nor_is_one_below_a_folder_in_which_others_could_replace_it` in `tests/jobs/protected_runs/test_protect_upgrades.py`.
