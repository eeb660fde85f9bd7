# Another user could redirect `-o`, or keep `--stop` out

**Showed.** A link named `FILE.PID.draft` made `tocsin report` overwrite the file behind it. A stream of connections to the job's abstract socket kept `tocsin status` and `--stop` from finding it.

**Found by.** The review of b32fbab.

**Cause.** The draft's name could be guessed, and it was opened without `O_EXCL`. The agent took one stranger's connection each millisecond from a long queue, and the tool gave up when that was full.

**Fix.** The draft has a random name, and is made anew. `FILE` itself is written through only if it is a link or a device of the user's or of root's; another user's is replaced.
The socket's queue is short and is emptied whole, and the tool waits for room in it.

**Test.** In `tests/jobs/checkpoints/test_shared_places.py`: `test_a_report_is_not_written_through_another_users_link` and `test_a_full_queue_does_not_hide_a_job`.

**Cost.** None.

Reproducers: output-draft-follows-link, another-user-blocks-stop
