# A resume reads on in an overwritten input that the job has opened with `O_CREAT`

**Showed.** A job was half way through an open input. After its checkpoint it opened that file once more with `O_RDWR | O_CREAT`, as a plain `OPEN` does under gfortran, and wrote nothing.
It crashed, and `cp` put a new edition there. The resumed rank read the rest from that, with status 0 and no warning. So it did if the job had only run `chmod` on the file.

**Found by.** A tester of [the fix for overwritten inputs](input-copied-over-is-spliced-on-resume.md).

**Cause**, by reading. That check is waived for a file that the undo may change (`snapshot/image/inspection.cpp`), which is any file with an undo record (`is_changed_by_job`).
These records hold no contents, so the undo neither puts the old bytes back nor objects to the new ones.

**Fix.** The record that a call has begun no longer counts as a change, since what a call changes has a record of its own.

**Test.** `test_an_open_that_could_have_made_an_input_does_not_hide_that_it_was_overwritten` in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** None.

**Left.** A new mode, time or extended attribute still waives the check. The same answer tells whether the undo may make the file readable again,
or give it its old time, so those records have to count. A cure needs a second question, which was not tried.

Reproducers: input-opened-for-writing-is-spliced, chmod-hides-overwritten-input

**Since fixed.** [One rule](../same-files.md) has replaced the code that this page describes, and closes the case that was left. Tests: `test_protect_same_inputs.py`, `test_protect_local_inputs.py` and `test_protect_own_disks.py`.
