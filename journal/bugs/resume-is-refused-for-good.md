# `--protect-ignore` did not help a job that was refused for a changed file

**Showed.** A user added a line to a log after a crash. The job rightly refused to resume, advising that flag, and with the flag refused again.

**Found by.** The review of b32fbab.

**Cause.** The flag only kept new records from being made.

**Fix.** The undo leaves out the records on ignored paths. If an older file was renamed between an ignored path and another, it asks for both to be named.

**Test.** `test_the_next_job_can_ignore_a_file_that_has_been_changed`, in `tests/snapshot/files/test_others_changes.py`.

**Cost.** Format: a rename's record says whether one of its names was ignored at the time.

Reproducers: resume-is-refused-for-good
