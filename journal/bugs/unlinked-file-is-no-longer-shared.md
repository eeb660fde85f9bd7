# An unlinked file that hosts shared became a copy for each

**Showed.** Ranks on three hosts opened one scratch file and unlinked it. After a rollback one wrote to it, another read old bytes, and the status was
0.

**Found by.** The review of b32fbab.

**Cause.** Each image holds a copy of such a file. The check for other holders looked only at the processes of one machine.

**Fix.** At each cut a tracer lists the open files without a name, and the lists go with the votes on the checkpoint. If one host writes such a file
and another has it open, the checkpoint is dropped. If that lasts, the job ends naming the file, as on one host.

**Test.** `test_an_unlinked_file_that_hosts_share_is_named` in `tests/jobs/protected_files/test_protect_names.py`, and one that files of the hosts' own disks are told
apart.

**Cost.** Each cut looks at every descriptor once more. Such a program cannot run under `--protect`.

Reproducers: unlinked-file-is-no-longer-shared
