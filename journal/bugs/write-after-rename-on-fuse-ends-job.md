# A write to a file that another host had renamed was recorded for another

**Showed.** On bindfs, a rank appended to a log that another host had renamed and made anew. The next rollback ended the job, blaming somebody else. If the name
stayed vacant, the write itself ended it. The attempt to break [an earlier fix](file-with-another-name-loses-writes.md) found it.

**Cause.** Such a FUSE server answers `stat` and `open` by the file's first name, and only reads, writes and seeks by the open file.

**Fix.** On FUSE, as a burst starts, the tracer borrows the process's descriptor and learns the true inode by a seek. If the old name leads elsewhere, the
record goes by the file's new name, or by its link in the journal (`recording/moved_files.hpp`).

**Test.** `test_a_write_to_a_file_that_another_host_has_moved`, in `tests/snapshot/files/test_cached_folders.py`.

**Cost.** Speed, on FUSE only: three more requests for each burst, and one for each saving of old bytes.

**Then.** A tester found rollbacks that still blamed somebody else: a host was writing both to such a file and to its successor, which the kernel takes for one.
Each descriptor is now checked once in a burst, and no cached size is believed once a moved file has been met. And a removed file's link in the
journal was not looked for past a cut. Test:
`test_writes_to_a_removed_file_and_to_its_successor_are_told_apart`.

**Left.** Borrowing a descriptor needs Linux 5.6. Without it, the job ends as before, naming the file.

Reproducers: write-after-rename-on-fuse-ends-job, fuse-rollback-blames-somebody-else
