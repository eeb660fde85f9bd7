# Another user's link made a job create a file of its owner's

**Found by.** A model, testing as a user would.

**Showed.** A protected job works in a shared folder such as `/tmp`. Another user leaves a link at `.tocsin-undo-ends/user.tocsin.finished.UID`, and the job creates or touches its target as it ends, even in a private folder. A FIFO there held the end up.

**Cause.** No attribute can be set on somebody else's sticky folder, so `note_end` fell back on a file, which it opened by its path.

**Fix.** That folder counts only if it is as private as a journal. Every mark and note is opened by `open_own_entry`: through a descriptor of its folder, following no link, waiting for no FIFO, and only if it is the user's own.

**Cost.** One `fstat` for each mark.

**Test.** `test_the_note_of_a_runs_end_goes_through_no_link_that_another_user_has_planted`, and `tests/base/own_entry_test.cpp`.
