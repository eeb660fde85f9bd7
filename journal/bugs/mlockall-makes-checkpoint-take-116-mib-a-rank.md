# After mlockall, each checkpoint took 116 MiB more for each rank

**Showed.** A rank of 48 MiB that had called `mlockall(MCL_FUTURE)` rose by 116 MiB in a checkpoint with one copy.

**Found by.** A model, testing as a user would.

**Cause.** The saver maps large tables of which it uses a few pages, and the kernel filled them all.

**Fix.** It maps them with no access, unlocks them, and then opens them. The rise is now 1 MiB.

**Test.** `tests/jobs/in_guests/test_protect_kinds_of_memory.py`.

**Cost.** Two more system calls for each table.
