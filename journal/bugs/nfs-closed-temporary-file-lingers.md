# On NFS, the tracer kept a closed temporary file alive

**Showed.** One host made a file, removed it, wrote it and closed it. Another then listed `.nfsXXXX`, and its `rmdir` failed. There was no fault.

**Found by.** The outside check of the fixes after 0.3.0, on protected files (model-run).

**Cause.** The tracer keeps a file open for a second after a write, and a mapped one until the next cut. [A fix](full-nfs-server-loses-ignored-output.md) had extended that to ignored files.

**Fix.** While it holds such a file, the tracer looks every 10 ms whether the job still does (`removed_files.hpp`), and also before a listing or a removal. An `rmdir` of a folder with only hidden files waits up to a second for other hosts.
Trapping `close` would have cost every program a stop, and would miss an exit.

**Test.** `test_a_temporary_file_leaves_the_server_once_it_is_closed`, on NFS 3.

**Cost.** A listing for each `rmdir` on NFS.

**Left.** Another host may list the name for those 10 ms. Without `--protect` the client also removes it only after `close` has returned.

Reproducers: nfs-closed-temporary-file-lingers
