# A disk that was full for 25 s cost output, with status 0

**Showed.** A Fortran model's file lacked hundreds of its 2,000 lines, and nothing was printed.

**Cause.** The tracer passed ENOSPC on to the program after 10 s, and gfortran ignores it.

**Fix.** [The job waits for room](../full-disks.md), and fails at `--outage-timeout`.

**Test.** `test_a_job_waits_for_a_full_disk_and_says_so` and `test_it_fails_if_no_room_comes`, in `tests/jobs/protected_files/test_protect_full_disks.py`.
