# A skip forgot that the step had replaced its own `>table`

**Showed.** The table had `raw` for `final`, with status 0.

**Found by.** A model, testing as a user would.

**Cause.** Only descriptors from 3 on were checked for another file at their path.

**Fix.** So are standard output and error, unless they are the script's log, which a rotation may replace.

**Test.** `test_so_does_one_that_holds_a_file_open`, for "an edited output".

**Cost.** None.
