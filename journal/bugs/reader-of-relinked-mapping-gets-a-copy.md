# A reader of a shared mapping came back with a copy

**Showed.** One rank mapped a file for writing and another for reading, and the file got another name by `link` and `unlink`. After a rollback the reader no longer saw the
writer's stores, and the job exited with 0.

**Found by.** A tester of [the fix](mapping-with-another-name-is-refused.md) that had let the writer be saved.

**Cause.** The other name was looked for only if the mapping could be written.

**Fix.** It is looked for with every shared mapping.

**Test.** `test_a_reader_still_sees_the_stores_to_a_mapped_file_that_has_another_name_now` in `tests/jobs/protected_processes/test_protect_memories.py`.

**Cost.** One search for each such file that has no name left.

Reproducers: reader-of-relinked-mapping-gets-a-copy
