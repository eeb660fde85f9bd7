# A backup of a job that had lost its spare is refused

**Showed.** A job lost its spare, was stopped with status 85, and all of it came back from `cp -a`. The resume was refused, as if the job might have run on.

**Found by.** A tester of the operator's tools.

**Cause**, by reading. A run counts as ended once each of its nodes has ended or been fenced. The loss of a spare causes no rollback, so nobody fences it.

**Open**. No fix was tried. The `touch` that the message gives lets the job go on.

**Since fixed.** What is said above to be open was cured when [the undo records have moved beside the files](../undo-records-beside-files.md). The test is `test_one_that_was_made_after_a_clean_stop_does_not_even_if_a_spare_was_lost`.
