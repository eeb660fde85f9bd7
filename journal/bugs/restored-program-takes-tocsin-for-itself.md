# After a rollback, /proc/self/exe could name tocsin

**Showed.** A program with another dynamic linker than Tocsin's no longer found the settings that lay beside it. The reproducer is `restored-program-takes-tocsin-for-itself`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** Such a program cannot be executed under the restorer's audit library, so it is restored into a process of `tocsin`.

**Fix.** The tracer gives such a process, and its forks, the old path for `/proc/PID/exe`.

**Test.** `test_a_program_with_another_dynamic_linker_still_finds_itself` in `tests/jobs/protected_processes/test_protect_identities.py`.

**Cost.** None.
