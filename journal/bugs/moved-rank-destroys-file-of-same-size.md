# A moved rank took another file of the same size for its own

**Showed.** The new host had other bytes under a staged name, and as many. The rank's `rm f` or `> f` destroyed them. `stat` gave that file's mode and time. Two staged names of one small file were made again as two files. The hole that stands in for a large file could be read through `/dev/fd`.

**Cause.** Only a read had to prove that the file was a copy, and a survey knew nothing of links.

**Fix.** A call that removes or replaces the file treats it as missing unless its checksum matches, so it is hidden or kept like any leftover. A look by name gets the first host's mode and time. A survey holds no bytes of a file with several names, so a rank that reads one which its host lacks ends the job. An open through `/proc` is checked under the file's name.

**Rejected.** To call a file missing if its time differs: copies from `sbcast` always do, and could then not be renamed. To set the mode and time on the new host's file: that host's own ranks may use it.

**Cost.** Such a removal or replacement reads the file once, if the survey has its checksum. A true copy that has none stays on the new host's disk.

**Left.** `fstat` gives the new host's mode and time. The README lists that and the rest.

**Tests.** `test_the_new_hosts_other_file_of_the_same_size_is_kept` and `test_a_moved_rank_is_not_misled_by_what_stands_in_for_a_file`, in `tests/jobs/protected_runs/test_protect_moved_answers.py`.
