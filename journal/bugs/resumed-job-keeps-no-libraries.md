# A job that had resumed did not keep its libraries

**Showed.** A protected job was saved and resumed, a library was linked again, and a rank was killed. The job ended with 127, and its checkpoint
needed a file that no longer existed.

**Found by** the hunt for bugs at b32fbab.

**Cause.** A process told its agent of each file once, and the agents of the new run had not heard that.

**Fix.** A restored process reports all of its code again.

**Test.** `test_a_job_that_has_resumed_keeps_its_libraries` in tests/jobs/same_code/test_same_code.py.

**Cost.** One more message from each restored rank.

Reproducers: resumed-job-keeps-no-libraries
