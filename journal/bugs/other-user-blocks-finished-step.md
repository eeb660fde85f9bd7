# Another user could hang a finished step, or have it refused

**Found by.** A model, testing as a user would.

**Showed.** In a shared parent folder, another user's files with the names of marks made a step stale, and a FIFO hung it.

**Cause.** Every neighbouring folder was read, whoever owned it.

**Fix.** A neighbour counts only if it is the user's own and closed to others, and its files are opened by `open_own_entry`. See [the design](../script-of-steps.md).

**Cost.** None.

**Test.** `test_another_users_folder_is_no_neighbour`.
