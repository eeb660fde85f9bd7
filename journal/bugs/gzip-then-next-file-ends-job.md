# A rollback could not put back a compressed output once the job had made another file

**Showed.** "Cannot roll back the files: it has gone", on ext4, whenever the job's next file got the removed one's inode number.

**Found by.** An attack on c1a43969 (model-run).

**Cause.** The tracer let go of the removed file once it had copied it, and the records know a file by that number.

**Fix.** It keeps a descriptor until no rollback needs the file. So the file's room is freed only at the next checkpoint.
To match the records by birth as well would free it at once, but not every file system has births, and each mistake there puts back a wrong file.

**Test.** `test_no_later_file_gets_the_number_of_one_that_gzip_has_taken`. The reuse itself was shown by a script, on a disk of its own.
