# Our `dlopen` called back into a tracer of I/O

**Showed.** A preloaded tool stood in for `open`, and opened its back end with `dlopen` at the first call, under `pthread_once`. In a job of several ranks, `cat` then hung.

**Found by.** A tester of [an earlier fix](extension-with-rpath-runs-as-copies.md).

**Cause.** The dynamic linker calls the kernel itself. Our `dlopen` read the library through `open`, `stat` and the like, and so entered the tool again before it was ready.

**Fix.** It calls the kernel too (`preload/kernel_calls.hpp`).

**Test.** `test_a_preloaded_tool_may_open_a_library_amid_its_first_call` in `tests/jobs/binaries/test_opened_libraries.py`.

**Cost.** None.

Reproducers: dlopen-reenters-io-tracer
