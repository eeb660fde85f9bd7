# Another node's hidden file failed a moved rank's `mv`

**Showed.** `test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own[renamed into place]` failed once: `mv` said that it "cannot overwrite directory", of a regular file.
`mv -n` always left the file where it was, and the job ended with 0.

**Found by.** CI, with sanitized agents.

**Cause.** No race. `mv` first renames with `RENAME_NOREPLACE`. That got `EEXIST` before the name's owner was checked, and the `stat` that followed got `ENOENT`, since [the file is hidden](../own-views.md).
What `mv` 9.1 does after those two answers varies from run to run, as if it read a `struct stat` that was never filled.
With no job, `strace -e inject=renameat2:error=EEXIST:when=1 mv a b` gave the same message in 21 of 400 runs.

**Fix.** Such a rename ends the job, as one that may replace does.

**Test.** `test_a_rank_does_not_read_another_hosts_scratch_file_for_its_own[renamed if the name is free]`, in `tests/jobs/protected_runs/test_protect_own_disks.py`.

**Cost.** None.

**Later.** `O_EXCL` and `link` still got `EEXIST` for such a name. A program that elects one rank on each host that way elected none among the guests.
They now end the job too, as the cases `made if the name is free` and `linked` show. So does a lock of that kind that would have been tried again, which `--same-files` allows.
