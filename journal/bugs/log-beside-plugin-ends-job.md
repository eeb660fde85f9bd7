# A log beside a plugin made it pass for another build

**Showed.** A job ran two cases, each with a `kernel.so` and a log in a folder of its own. After one kill it ended with 127, though no code had changed.
A tester of recent fixes found it. It came with [the check for moved plugins](plugin-moved-into-search-path.md).

**Cause.** Any change of a folder counted as a rename, and a new file in it is one.

**Fix.** A folder whose last change was to its entries counts only if a search path leads to it, since there a new entry could hide a rename that matters.

**Then.** A tester of this fix found that it let another build in through a folder of the program's `RUNPATH`. The `RPATH` and `RUNPATH` of every loaded object now count as search paths.
The next tester found that this brought the bug back for any plugin with `RUNPATH=$ORIGIN`. An object that lies in the changed folder cannot have led there, so its paths are left out.

**Test.** `test_a_log_beside_a_plugin_does_not_make_it_pass_for_moved`, `test_the_programs_own_search_path_counts_too` and `test_a_plugins_own_search_path_does_not_make_it_pass_for_moved`.

**Cost.** None.

**Left.** A folder that is moved and then written to goes unnoticed if it is searched by a list that only the program knows ([test](../../tests/known_bugs/launching/moved-plugin-folder-mixes-builds)).

Reproducers: log-beside-plugin-ends-job, folder-moved-into-runpath-mixes-builds, log-beside-plugin-with-runpath-ends-job
