# A skip added rows to a table that the script had only locked

**Showed.** After `exec 200>>table; flock 200`, a second run of the script gave `2 1 2` for `2 1`, with status 0. A user's edit got the old rows too.

**Found by.** A model, testing as a user would.

**Cause.** a985c761 took every descriptor that can be written for an output. A skip added the lines that such a file lacked, though the ranks had written them by name.

**Fix.** A job records each descriptor's offset before and after (`FileUse`). A file whose offset has not moved is filled again only if it holds what the step had found, and at most a start of what it added.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "a lock", and `test_a_skip_leaves_the_users_edit_of_a_locked_table`.

**Cost.** One small file in the folder for each such descriptor. What ranks append by name is not put back behind a header that has changed.
