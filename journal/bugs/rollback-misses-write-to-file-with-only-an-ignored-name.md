# A rollback misses a write to a file that has only an ignored name left

**Showed.** A file had two names. After the checkpoint the job moved one into an ignored folder, removed the other, and wrote through its descriptor. After a rollback the removed name had the new bytes, and the moved one was a separate file with the old.

**Found by.** A test of [link counts](open-file-counts-a-link-too-many.md). It showed before that fix too.

**Cause.** Not sought. The removed name comes back as a link to the file in the ignored folder.

**Fix.** Not fixed.

**Test.** [`rollback-misses-write-to-file-with-only-an-ignored-name`](../../tests/known_bugs/files/rollback-misses-write-to-file-with-only-an-ignored-name), which is expected to fail.
