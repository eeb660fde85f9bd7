# The start of the progress thread raced with the program's threads

**Showed.** Under ThreadSanitizer, `test_a_change_to_atomic_mode_loses_no_shared_write_of_another_thread` failed 19 times in 20.

**Found by.** A run of the new tests under each sanitizer.

**Cause.** That start enables the library's lock. Under `MPI_THREAD_MULTIPLE` it wrote the flag again, which other threads read before they lock. The value stayed the same, so no program was seen to suffer.

**Fix.** The flag is written only if it changes, when there is one thread.

**Test.** That test.

**Cost.** None.

Reproducers: the test.
