# With another PATH, a run began afresh over its own results

**Showed.** The checkpoint folder had been renamed under the job. The same command from another login doubled the rows, and said nothing.

**Found by.** A model, testing as a user would.

**Cause.** The journal was sought by a hash of all variables, even of those that a resume lets pass.

**Fix.** Each journal has a note of its run, and a new checkpoint folder [takes the journal whose run it could resume](../moved-runs.md#finding-the-run).

**Cost.** A host with a new checkpoint folder lists the working folder once.

**Test.** `test_another_login_knows_that_the_folder_was_renamed`.
