# A library's own `getrandom` gave random results

**Showed.** A program's library had a `getrandom` of its own. Under `--protect`, with no fault, random bytes overwrote the program's memory, and the status was 0. Its own `readv` crashed. The reproducer is `library-own-getrandom-gives-random-results`.

**Found by.** The outside check of bc7f3ddb, on the clients (model-run). [An unreleased fix](ignored-signal-cuts-read-of-urandom.md) had caused it.

**Cause.** A stand-in took every call of its name, and read the arguments and the result as the C library's.

**Fix.** A call that was linked to the C library's function asks for its symbol version, and one that was linked to a library's own does not. So most stand-ins that 0.3.0 did not have now bear that version, and not as a default, and the dynamic linker passes them by for other calls. That made it safe to bring back those for `link` and `daemon`.

To do the extra work only if the next definition lies in the C library was rejected: the stand-in would still lose a seventh argument.

**Test.** `test_such_a_function_gets_all_its_arguments_and_nothing_more_is_done` in `tests/jobs/binaries/test_own_names.py`.

**Cost.** `dlsym` does not find these stand-ins. So a tool that is preloaded before ours and wraps one of those functions goes past ours. For `read` and `close` that [did harm](tool-hides-sourced-file-from-restart.md), and was undone.

**Left.** The stand-ins of 0.3.0, such as `write` and `truncate`, still take every call of their names, since the write gate has to hold behind such a tool too.
