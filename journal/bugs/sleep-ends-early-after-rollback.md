# A sleep could end early after a rollback

**Showed.** An ignored signal had woken a sleeping thread, and another thread had taken the signal. After a later rollback, `sleep(9999)` returned at once.

**Found by.** A reading before 0.3.0 (model-run), which suspected it of a freezer.

**Cause.** The kernel goes on with a sleep as `restart_syscall`, which hides the call. The tracer notes the number at a stop, and there had been none.

**Fix.** Without a note, the tracer takes the number from the instruction before the `syscall`.

**Test.** `test_a_sleep_that_was_woken_with_no_stop_goes_on` in `tests/jobs/protected_processes/test_protect_kernel_state.py`. There was no other reproducer.

**Left.** Code that sets the number in another way, as `syscall(2)` does, and glibc from 2.41 on.
