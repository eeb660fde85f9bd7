# A mapped file that had lost one of its names ended the job

**Showed.** The first checkpoint refused a writable shared mapping whose file had been published by `link` and `unlink`.

**Found by.** A campaign of [random file operations](../undo-log.md#tests).

**Cause.** [Another name](file-with-another-name-loses-writes.md) was looked for only for descriptors.

**Fix.** It is for such mappings too.

**Test.** `test_a_mapped_file_with_another_name_keeps_its_writes` in `tests/jobs/protected_files/test_protect_names.py`.

**Cost.** Each checkpoint looks for that name, for each such mapping.
