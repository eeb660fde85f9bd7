# A removal that was forbidden moved its file's ctime

**Showed.** Under `--protect`, `rm` of a file in a read-only folder failed as it should, but the file then passed for the newest.

**Cause.** The journal keeps a file by a link before the call runs, and no call can set a ctime back.

**Fix.** The tracer first asks the kernel, by calls that change nothing: `access` of the folder, and `rename` of `.`, which compares the mounts. It applies the rule of sticky folders itself.
`rmdir` of the file makes all of `unlink`'s checks before it gives ENOTDIR, and was the first try. But it would remove a folder that had just taken the name.
If those are refused, and the thread has the tracer's rights, its call fails with that error and nothing is linked.
To turn the thread's own `unlink` into a rename into the journal was rejected: that does not help a `rename` over a file, and fails across bind mounts and project quotas.

**Test.** `test_a_removal_that_is_forbidden_moves_no_ctime`, in `tests/snapshot/files/test_names.py`.

**Cost.** Two more system calls for each look at an `unlink`, and seven for a `rename` over a file.

**Left.** A file server may refuse by rules of its own, a folder may be append-only, and a thread may have fewer rights than the tracer. The ctime then still moves.
