# The journal's extra link made `gzip` refuse a file

**Showed.** With no fault, `ln restart restart.old; mv new restart; gzip restart.old` left the file uncompressed.

**Found by.** The review of b32fbab.

**Cause.** Every removed name was kept by a link in the journal, even if the file had another name.

**Fix.** If this node has made the other name, or it is in the same folder, the record names that, and an undo links from there. Such a call takes the total
lock, so the other name cannot go meanwhile.

**Test.** `test_a_file_that_still_has_a_name_gets_no_further_link`, in `tests/snapshot/files/test_names.py`.

**Cost.** Speed: the removal of a file with hard links lists up to 4,096 entries of its folder. The file is [copied too](removed-twin-makes-checkpoint-useless.md).

**Then.** An older name in another folder was not found. The search now goes through the working folder, the nearest first, for up to 16,384 entries at each
such removal. Test: `test_a_file_with_a_name_in_another_folder_gets_no_further_link`.

**Left.** A name beyond that may be somebody's backup, and is not relied on. Such a file still gets the extra link, which is [hidden from a program that opens it](distant-link-makes-gzip-refuse.md).

Reproducers: kept-link-makes-gzip-refuse, link-in-another-folder-makes-gzip-refuse
