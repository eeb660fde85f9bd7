# A finished job's mapped result was not on its file server's disk

**Showed.** A job wrote its result through `mmap` on a networked file system, and exited with 0. After the server's power was cut
the result was all zeros, and the job was "already finished".

**Found by.** A tester of the operator's tools.

**Cause.** A networked file is synced when its burst of writes ends. A mapped file's burst ends only at a checkpoint, so the last
sync passed over it.

**Fix.** The last sync also flushes every burst that is still open.

**Test.** `test_the_last_sync_flushes_a_mapped_file` in `tests/snapshot/files/test_cached_folders.py`, which fails on the old
code.

**Cost.** The job's end waits for those files.

Reproducers: mapped-result-on-file-server-not-synced
