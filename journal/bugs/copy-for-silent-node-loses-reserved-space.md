# The copy that shuts out a silent node lost reserved space

**Showed.** A rank had reserved 64 MiB with `posix_fallocate`, and locked the file. After its node had frozen, the file had 2 MiB of blocks. No release had this.

**Found by.** A model, testing as a user would.

**Cause.** Copies had just begun to pass over holes, and `SEEK_DATA` takes reserved space for one.

**Fix.** If a file had no holes and its copy has some, all of the copy is reserved. A file with both holes and reserved space still loses the latter.

**Cost.** None.

**Test.** `test_the_copy_of_its_file_has_the_space_that_was_reserved`.

Reproducers: copy-for-silent-node-loses-reserved-space
