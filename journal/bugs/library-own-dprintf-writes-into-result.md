# A library's own `dprintf` wrote into a result

**Showed.** A program's library had a function of that name, with other arguments. Its calls went to the C library's, with no fault. The reproducer is `library-own-dprintf-writes-into-result`.

**Found by.** An attack on [an unreleased change](thawed-rank-writes-past-the-gate.md) that had caused it (model-run).

**Cause.** The preloaded library stood in for `dprintf`, and passed the call to `vdprintf`, not to the next definition.

**Fix.** The stand-in is gone. So are those for `link` and `daemon`, whose names a library may well use too.

**Test.** `test_a_librarys_own_function_may_have_a_name_of_the_c_librarys` in `tests/jobs/binaries/test_own_names.py`.
