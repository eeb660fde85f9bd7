# A rollback hung after another build of Tocsin had been installed

**Showed.** A package upgrade replaced the installation under a protected job. At the next fault the ranks waited for ever, and the agent blamed a callback.

**Found by.** An independent tester of the operator's tools.

**Cause.** A restore loads `libtocsin-family.so` by its path, so the new build read the old build's image.

**Fix.** The library is used only if the `tocsin` beside it is still the one that runs. Otherwise the restorer does the work itself, as when the installation has been removed.

**Test.** `test_a_rollback_does_not_use_a_newer_installation`.

**Cost.** After such an upgrade, `/proc/self/exe` of a restored process names `tocsin`.

Reproducers: `upgrade-during-run-hangs-rollback`.
