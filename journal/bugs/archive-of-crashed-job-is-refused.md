# A crashed job that came back from an archive could never resume

**Showed.** After a crash, a job's whole folder was put into a `tar` archive and unpacked in its place. Once the user had given their word, the resume was refused with "somebody else has changed" an output, and no cure was left.
With a mapped output, `cp -a` did the same.

**Found by.** A tester of the operator's tools.

**Cause.** The audit compared times to the nanosecond, and `tar` keeps whole seconds. A file with a new inode had to be exactly as the last mark had it, which a store through a mapping does not keep up.

**Fix.** The logs' own files show how they have been copied. If they have whole seconds, so may the outputs. If they are copies, an output that is one too has the leeway after a crash that the original had.

**Test.** `test_all_of_a_crashed_jobs_files_may_come_back_from_an_archive` in `tests/jobs/protected_runs/test_protect_lost_runs.py`.

**Cost.** In such a copy, an edit that keeps a file's size and second is taken for the job's work ([since fixed](undo-destroys-others-bytes.md)); the archive has kept nothing that could tell. An open output of over 64 KiB that the job has not written since its checkpoint still needs the `touch -d` that the message gives.

Reproducers: whole-copy-after-crash-never-resumes
