# A change to a file that the job had mapped only to read was undone

**Showed.** A rank had a settings file mapped read-only, from a descriptor that could write. A user changed a word in it, and a rollback put the old one back.

**Cause.** Any such mapping counted as a write of the whole file, since `mprotect` could make it writable unseen.

**Fix.** The filter traps `mprotect` for writing. A read-only mapping gets its records only when a shared mapping is made writable.

**Test.** `test_a_change_to_a_file_that_the_job_has_mapped_to_read`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** Speed: each `mprotect` that allows writing stops for the tracer, as when a thread starts or its heap grows. Files that are mapped to read are no
longer copied at each checkpoint.

**Left.** While a file is mapped for writing, the job's stores and somebody else's write in place leave the same traces. Nothing short of a fault on every store
could tell them apart.
See `edit-of-file-mapped-for-writing-is-undone`.

Reproducers: mapped-file-hides-users-change
