# A rollback split the hard links of a removed open file

**Showed.** The job removed both names of an open file, and a rollback brought back two files. A symbolic link was split from its ignored name too. 0.3.0 had neither fault.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** An open file that loses its last name is saved by its bytes, so it comes back with a new inode. The undo of the earlier removal took it for another file. And nothing was kept of a symbolic link that had no watched twin.

**Fix.** The undo remembers the files that it has made anew, and links their other names to them. The journal links such a symbolic link.

**Test.** `test_an_open_file_that_loses_all_its_names_comes_back_as_one_file`, `test_a_symbolic_link_comes_back_as_a_twin_of_its_ignored_name`.

**Cost.** The symbolic link's ignored name counts the journal's link, as in 0.3.0.

**Left.** By reading, the names are still split if a checkpoint lies between the removals, and the job goes back first to that one and then to an earlier one.

Reproducers: rollback-splits-links-of-removed-open-file
