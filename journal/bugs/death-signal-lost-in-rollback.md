# A rollback lost what a helper had asked for by prctl

**Showed.** After a rollback, a helper no longer got its `PR_SET_PDEATHSIG` when its parent ended, and a wrapper was no longer a subreaper. A wrapper that
waited for the helper hung.

**Found by.** The author of [another fix](childs-own-sigkill-taken-for-fault.md) suspected it.

**Cause.** Neither setting was saved.

**Fix.** Both are.

**Test.** `test_a_helper_still_hears_of_its_parents_end_and_a_subreaper_still_adopts_it` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost.** Two more fields in an image.

**Left.** A restored process is the child of its parent's main thread, whichever thread had made it.
