# A dead process kept its published name

**Showed.** A look-up gave the dead port, and a replacement could not publish its own.

**Found by.** The outside check of 3982b716, by reading (model-run).

**Cause.** The name service did not record who had published a name.

**Fix.** It does, and drops the names of the dead before each answer.

**Test.** `test_the_name_of_a_dead_publisher_is_free_again` in `tests/jobs/mpi/test_mpi4_calls.py`.

**Cost.** None.
