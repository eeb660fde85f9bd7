# A host that resumed two nodes took their own changes for somebody else's

**Showed.** One node had renamed the folder of another's closed output, or added to it by a hard link. A resume with both on one host called the output gone or changed, and could end the job.

**Found by.** A model, testing as a user would, just after [closed outputs were packed](../closed-outputs.md). 2543c105 does not have it.

**Cause.** The newer state was in a page that nothing had touched. Other hosts would have been told of it, but a host does not hear its own answers.

**Fix.** For each state that is touched or learned, the host also unpacks the pages of its inode and of the folders above it.

**Test.** `test_a_host_that_resumes_two_nodes_knows_what_each_did_to_the_others_outputs` in `test_protect_old_outputs.py`.
