# A program with AddressSanitizer died in `getenv`

**Showed.** A program that was built with `-fsanitize=address` asked for `PMI_FD`, in a job of two ranks, and ended with a report of a global buffer overflow.

**Found by.** A tester of [an earlier fix](static-mpi-runs-copies.md).

**Cause.** Our `getenv` searched the caller's constants with `memmem`. The sanitizer stands in for that, and objects to the gaps that it puts between them.

**Fix.** The search is a plain loop.

**Test.** `test_so_may_one_that_is_built_with_addresssanitizer` in `tests/jobs/binaries/test_embedded_mpi.py`.

**Cost.** That search is slower. Only a call for one of two names makes it.

Reproducers: sanitized-program-dies-in-getenv
