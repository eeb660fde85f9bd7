# The first checkpoint could break a wrapper

**Showed.** A wrapper that had been saved could no longer load a module which needs a newer `libgcc_s` than the system's. And one that was waiting in a signal's handler
was made to call `malloc`, though the signal had interrupted `malloc`.

**Found by.** Reading.

**Cause.** The library that a wrapper is made to load needed `libgcc_s`, and a name that is loaded is not looked for again. Any wait in a system call counted as a safe
moment to load it.

**Fix.** The library has an unwinder of its own, since no exception of the program's passes through it. The tracer notes a signal that interrupts a wrapper outside
a system call, and loads nothing while its frame is on the stack and it is blocked (`snapshot/tracer/families/injection.cpp`).

**Test.** `test_a_wrapper_that_has_been_saved_can_still_load_a_libgcc_of_its_own` and the next, in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** A stale frame can put off a wrapper's first checkpoint by up to 10 s.

**Left.** After those 10 s, or if the handler unblocks its signal, the library is loaded as before: nothing tells such a frame from a stale one.
