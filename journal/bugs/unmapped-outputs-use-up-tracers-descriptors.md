# Outputs that had once been mapped used up the tracer's descriptors

**Showed.** Ranks wrote 4,800 tiles through `mmap`, one at a time. Under a hard limit of 4,096 descriptors the job ended with "Too many open files".

**Found by.** A model, testing as a user would.

**Cause.** `munmap` does not stop, so a mapped file's burst kept its descriptor until the next checkpoint.

**Fix.** The sweep at 512 bursts reads the descriptors and mappings of the node's processes, and ends the bursts of the files that none has.
A `fork` or an `mremap` could hide a mapping from that look. Its old bytes are saved by then, and the cut, at which all are parked, looks for such files again.
Such a file keeps its `inotify` watch. If that has shown a write, the file is saved whole when the job comes back to it. The first fix dropped the watch, and lost an edit (`test_an_edit_between_two_mappings_is_kept`).
The second went by the file's time, and took another node's stores for edits (`test_another_nodes_stores_are_no_edit`).

**Cost.** One reading of `/proc` for each 500 mapped files, or more if many stay mapped.

**Test.** `test_only_files_that_are_still_mapped_keep_their_descriptors`.

Reproducers: unmapped-outputs-use-up-tracers-descriptors
