# A rewritten header destroyed an edit that the file's time did not show

**Showed.** Somebody edited a header during one of the rank's long writes, or through a mapping. The job read the edit and rewrote the header. After a rollback the edit was gone, and nothing was kept. No release had this.

**Found by.** A model, testing as a user would.

**Cause.** A sole writer had just been allowed to rewrite without a stop while the file's time was as it had left it. But the time that it reads after a write also covers an edit during that write.

**Fix.** The rank remembers the hash of its last write to each short range. A rewrite reads that range, and stops unless it has that hash. The tracer then looks, as it did before.

**Cost.** A read and a hash for each rewrite. One of over 16 KiB stops, and so does one of a range that the rank has not written as such, or through a descriptor that cannot read. Rewrites of whole blocks did not stop in 2543c105, and could lose such an edit there.

**Test.** `test_nor_does_it_pass_one_that_the_files_time_does_not_show`.

Reproducers: edit-during-write-is-lost-at-rewrite, edit-through-mapping-is-lost-at-rewrite
