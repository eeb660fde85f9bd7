# Renames of a folder with a hard link filled the machine's memory

**Showed.** Three tracers took 27 to 52 GB each in the long form of `test_watching_changes_no_result`, and the kernel killed other tests' processes.

**Cause.** The tracer remembers the source of each hard link that the job makes. Before a folder's rename it copied the entries below it to the new name, and kept the old ones, since the call may fail. A rename into the folder itself always fails, and doubled them.

**Fix.** Only a link that is there is carried along, and a rename into the folder itself carries nothing.

**Test.** `test_renames_of_a_folder_with_a_hard_link_do_not_grow_the_tracer` in `tests/snapshot/files/test_names.py`.
