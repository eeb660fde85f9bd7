# `link` failed with `EEXIST` where the kernel says otherwise

**Showed.** With a loop of symbolic links on the way to its source and a taken destination, a protected `link` gave `EEXIST` and not `ELOOP`. A campaign of
random file operations found it.

**Cause.** The tracer fails a call itself if its new name is taken, and did so even when it could not reach the source.

**Fix.** Such a call is left to the kernel.

**Test.** `test_a_link_from_nowhere_fails_as_it_would_unwatched`, in `tests/snapshot/files/test_names.py`.

**Cost.** None.

Reproducers: none
