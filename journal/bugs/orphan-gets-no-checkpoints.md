# A program whose wrapper had exited got no checkpoints

**Showed.** With `mpiexec --protect setsid -f ./model`, every checkpoint was put off, and a fault took the job back to its start.

**Found by.** The author of [the fix that lets such a program run](program-outlives-its-wrapper.md).

**Cause.** A family was listed from the process that the agent had started.

**Fix.** If that has ended, the list begins with the highest ancestor of the rank that is left, which is the one that the agent has adopted.

**Test.** `test_a_program_whose_wrapper_has_exited_is_saved` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** None.
