# A change to a file that the job had mapped only to read was undone

**Showed.** A rank had a settings file mapped read-only, from a descriptor that could write. A user changed a word in it, and a rollback put the old one back.

**Found by.** The review of b32fbab.

**Cause.** Any such mapping counted as a write of the whole file, since `mprotect` could make it writable unseen.

**Fix.** The filter traps `mprotect` for writing. A read-only mapping gets its records only when a shared mapping is made writable.

**Test.** `test_a_change_to_a_file_that_the_job_has_mapped_to_read`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** Speed: each `mprotect` that allows writing stops for the tracer, as when a thread starts or its heap grows. Files that are mapped to read are no
longer copied at each checkpoint.

**Then.** An edit of a file that was mapped for writing was still undone. But inotify reports a write by a call, and not a store. So a node watches the files
that it has mapped, and notes a write that was not its own. Unless another node has written to the file, that ends the job. A mapped file's mark is renewed
every 10 s, so a change over a minute after a crash is noticed too. Tests: `test_an_edit_of_a_file_that_is_mapped_for_writing` and the two after it. It costs
a tracer one inotify instance.

**Left.** Somebody else's store through a mapping of their own, or their write from another host, leaves no trace that the job's stores do not ([since fixed](undo-destroys-others-bytes.md)).

Reproducers: mapped-file-hides-users-change, edit-of-file-mapped-for-writing-is-undone
