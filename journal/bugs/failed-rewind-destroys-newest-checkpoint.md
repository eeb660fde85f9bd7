# A rewind that was refused late destroyed the newest checkpoint

**Showed.** A closed output had been edited. The rewound job undid the files and gave up the newer checkpoint, and was refused only when it opened that output.

**Found by.** A model, testing as a user would.

**Cause.** A changed output that is closed was left to the check at the open.

**Fix.** If the undo gives up a checkpoint, each closed output that the lost work has read or written is compared first.

**Cost.** Such a resume compares the closed outputs once more.

**Test.** `test_a_rewind_that_meets_a_changed_output_can_be_taken_back`.
