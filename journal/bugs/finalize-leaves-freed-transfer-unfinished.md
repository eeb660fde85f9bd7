# `MPI_Finalize` left a freed request's transfer half done

**Showed.** A long message whose requests had been freed was missing afterwards, with status 0.

**Found by** a model, testing as a user would.

**Cause.** Only a finalize with a session open completed the detached requests.

**Fix.** `end_library`, which every way out passes, completes them all.

**Test.** `test_a_freed_transfer_is_completed_by[finalize]`.

**Cost.** None without such requests. A freed receive from any source that nothing matches makes its rank ask every member.
