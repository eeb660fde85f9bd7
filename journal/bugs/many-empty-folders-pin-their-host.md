# Many empty folders, or many files that have gone, count as a file (open)

**Showed.** A rank had made 300 empty folders on its host's own disk, or had made 8,300 files there and removed them all. That host was lost, and the job ended, though it needed none of them.

**Found by.** A tester of the two fixes that set those limits, for [folders](drain-loses-local-scratch-folder.md) and for [files](local-file-among-many-is-lost-unseen.md).

**Cause.** Beyond its limits the tracer does not list what the job has on a disk, and so takes it for data that would be lost.

**Fix.** None. Each host's folders pass through an agreement while the ranks are parked, so that list cannot simply grow. To look for files in a crowded folder such as `/tmp` would find
other programs' too. The two fixes stay, since without them a job that does need such a folder or file exits with 0 and a wrong result.

**Test.** `many-empty-folders-pin-their-host`, which is expected to fail.

Reproducers: the test.

**Since fixed.** The caps went when [the notes left the votes](checkpoint-notes-exceed-message-limit.md). Test: `test_protect_many_files.py`.
