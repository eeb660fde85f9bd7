# A resume read on in an input that had been overwritten

**Showed.** A job was stopped half way through an open input, and `cp` put a new edition there. The resumed rank read the rest from that, with status 0 and no warning. After `mv` the resume would have been refused.

**Found by.** A tester of the operator's tools.

**Cause.** A restore compared an open input with its checksums only if it was another file, since a process without a fault also sees a change in place. But an edit between two runs is meant for no process that is half way through the file.

**Fix.** Before a resume undoes anything, it compares the same file too, unless the job itself has changed that since (`snapshot/image/inspection.cpp`). It is refused if the old bytes are no longer there, and goes on once they are back.
A file may grow. A rollback still only warns. A warning at a resume was tried first, but left the answer wrong.

**Test.** `test_a_resume_does_not_read_on_in_an_input_that_was_overwritten` and the two after it, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** A file that the program keeps open in order to see others' edits needs `--protect-ignore` for such a resume. So does one that it has opened and not yet read: an offset of 0 proves nothing, because of `pread`.
Each process reads an input whose time has changed, as far as that has a checksum.

**Left.** Only eight pieces are compared if the edit has kept the time to the nanosecond. As for [a replaced input](replaced-input-mixed-on-resume.md), nothing is known of one on a file server that was written in the minute before the checkpoint.

Reproducers: input-copied-over-is-spliced-on-resume
