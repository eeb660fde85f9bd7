# `-o` wrote through a planted link

**Showed.** A link named `FILE.PID.draft` made `tocsin report` overwrite the file behind it.

**Cause.** The draft's name could be guessed, and it was opened without `O_EXCL`.

**Fix.** The draft has a random name, and is made anew. `FILE` itself is written through only if it is a link or a device of the user's or of root's; another user's is replaced.

**Test.** In `tests/jobs/test_shared_places.py`: `test_a_report_is_not_written_through_another_users_link`.

**Cost.** None.

**Left.** Another user of a node can still keep `tocsin status` from finding a job, by flooding its socket (`another-user-blocks-stop`).

Reproducers: output-draft-follows-link
