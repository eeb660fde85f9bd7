# Another user could turn `--output-dir` onto a file of the owner's

**Showed.** Whoever made that folder first, in a shared place, could put a link named `node-0.out` there. The job overwrote its target.

**Found by** a tester of the operator's tools.

**Cause.** The files were opened by path, following any link.

**Fix.** Only links of this user and of root are followed, as for checkpoints. A file with a second name is refused unless its owner is the folder's. The output then counts as lost.

**Test.** `test_a_link_that_another_user_has_planted_gets_no_output` in `tests/jobs/launching/test_other_users.py`.

**Cost.** A folder behind a colleague's link must be named by its real path.

Reproducers: output-dir-follows-planted-link
