# An input that was nearly like another host's passed for a copy

**Showed.** A rank that had moved read on in the new host's part of the input, with status 0, if the parts differed only between eight samples or in length,
were mapped and had one time, were open with `O_DIRECT`, or lay on a scratch disk below `/usr` or `/var/lib`. And a drain ended a job whose rank had mapped a
file that the other hosts lacked.

**Found by.** The author of [the first fix](moved-rank-reads-namesake.md) suspected the first. A tester of that fix found the mapped files, `O_DIRECT` and the
scratch disks.

**Cause.** Only samples were compared, and unaligned ones, which `O_DIRECT` refuses. A large mapped file was believed by its size and time. The system's files
were known by their path alone. A drain looked only at descriptors.

**Fix.** The tracer keeps a checksum of all of each input that is open on a host's own disk (`snapshot/files/recording/input_digests.hpp`), and the image holds
it. On another disk, a mapped file is compared by its fingerprint whatever its time. Reads are aligned. A file is the system's only if it is no user's, and is
on the same file system as `/usr` or its like. A drain lists mapped data too.

**Test.** `test_a_namesake_that_is_nearly_alike_is_no_copy` and the three tests after it, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** Each such input is read once by each node, which pauses the job for up to 2 s a checkpoint until it is done, and again by each rank that moves. Until
a huge one has been read, only a copy with the same time will do. The format of images has changed.

**Left.** For the unread part of a huge file, eight samples and the time decide. Closed inputs [came later](reopened-input-is-a-namesake.md).

Reproducers: mapped-namesake-with-same-time, direct-io-rank-reads-namesake, namesake-under-usr-or-var-lib, drain-ends-job-with-mapped-local-file
