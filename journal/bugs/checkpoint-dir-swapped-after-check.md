# Another user's image ran as the owner

**Showed.** A member of the group renamed a folder of their own into the place of the `--checkpoint-dir`, just after `mpiexec` had checked it.

**Found by.** The review of b32fbab.

**Cause.** The check was made once, by path. `recovery.h` made none.

**Fix.** `mpiexec` opens the folder, checks what it has opened, and the agents use that descriptor. In both modes the store reaches each file with `openat`, follows no link
when it writes or removes, and reads only a part that belongs to the user and that nobody else can write to. A parent that the group can write to is not refused, since most project folders are such.

**Test.** In `tests/jobs/protected_runs/test_checkpoint_folder.py`: `test_a_job_keeps_to_the_folder_that_it_has_checked` and `test_another_users_checkpoint_is_not_restored`.

**Cost.** A checkpoint that belongs to another user must be copied before it is resumed. Each read opens two more descriptors.

Reproducers: checkpoint-dir-swapped-after-check
