# `--if-finished skip` fails with a folder on each host

**Showed.** The finished run's command gave 1 from a login machine that had no record of it.

**Found by.** The outside check of bc7f3ddb, on the operator's tools (model-run).

**Cause.** Only the launcher heeds the flag. A host refuses a finished folder.

**Fix.** None has been tried.

**Test.** [`if-finished-skip-fails-with-own-folders`](../../tests/known_bugs/operating/if-finished-skip-fails-with-own-folders), which is expected to fail.
