# A finished step was refused for the name of its lock

**Showed.** In `( flock 200; ... ) 200>lock.$$`, a skip failed with "has no copy of what it wrote". So did a step that 2543c105 had finished under such a lock.

**Found by.** A model, testing as a user would.

**Cause.** a985c761 took the lock for an output, and a skip refused any output without a copy.

**Fix.** It is refused only if the step has moved that descriptor or changed its file's size. A step without that record is excused for descriptors over 19, as it was.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "a lock of its own", and `test_a_step_that_the_last_release_has_finished_under_a_lock_is_skipped`.

**Cost.** None.
