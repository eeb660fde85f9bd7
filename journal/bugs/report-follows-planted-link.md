# `tocsin report -o` wrote through another user's link to a folder

**Found by.** A model, reading the code.

**Showed.** The page replaced a file in the folder to which the link led. So did `tocsin status -o`.

**Cause.** Only the last name of the path was checked.

**Fix.** `replace_file` opens the folder by trusted links, and works through that descriptor.

**Cost.** None.

**Test.** `test_a_link_that_another_user_has_planted_gets_no_report` in `tests/jobs/launching/test_other_users.py`.
