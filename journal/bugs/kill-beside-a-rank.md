# A kill of a process beside a rank was no fault

**Showed** A script's `cp` or `tee` was killed, the script went on, and the job exited with 0 without its results.

**Found by.** A developer, while mending or attacking another fix; who it was is not recorded.

**Cause** The agent watched only its own child and the program.

**Fix** The tracer sees each `kill` that the job makes. A process of a rank's [family](../wrappers.md) that dies of any other sender's signal, or of the kernel's SIGKILL,
takes the rank with it, and no checkpoint is taken in between.

**Test** `test_a_kill_of_any_process_around_a_program_is_rolled_back` and `test_a_script_may_kill_what_it_has_started` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** A stop for the tracer at each `kill`. A helper that always runs out of memory now ends the job after 20 rollbacks, where its script might have gone on without it.

Reproducers: none
