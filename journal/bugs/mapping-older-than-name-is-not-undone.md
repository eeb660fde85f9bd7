# Stores were never undone if the file got its name after it was mapped

**Showed.** A rank mapped an `O_TMPFILE`, linked it into place, and counted in it. After a kill the count was one too high, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** The tracer forgot a mapping of a file that was ignored or had no name.

**Fix.** It remembers such inodes, and saves one when a link or a rename gives it a watched name. A cut finds those that another node has renamed.

**Test.** `test_stores_are_undone_though_the_mapping_is_older_than_the_name`.

**Cost.** While there is such a mapping, a cut reads each process's list of mappings.

**Left.** A link by another node, or a rename on another host, is not noticed.

Reproducers: mapping-older-than-name-is-not-undone
