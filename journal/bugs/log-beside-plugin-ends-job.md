# A log beside a plugin made it pass for another build

**Showed.** A job ran two cases, each with a `kernel.so` and a log in a folder of its own. After one kill it ended with 127, though no code had changed.
A tester of recent fixes found it. It came with [the check for moved plugins](plugin-moved-into-search-path.md).

**Cause.** Any change of a folder counted as a rename, and a new file in it is one.

**Fix.** A folder whose last change was to its entries counts only if a search path leads to it, since there a new entry could hide a rename that matters.

**Then.** A tester of this fix found that it let another build in through a folder of the program's `RUNPATH`. The `RPATH` and `RUNPATH` of every loaded object now count as search paths.
The next tester found that this brought the bug back for any plugin with `RUNPATH=$ORIGIN`. An object that lies in the changed folder cannot have led there, so its paths are left out.
A third found that this let in a library that came with a new release of a package, by the `RUNPATH` of that package's plugin. Such a path now counts for the other files in the folder,
if the rank had loaded a plugin from that folder before. At first the program counted too, and a fourth tester found that output beside it then ended the job. A folder that holds the program or the working folder no longer counts in this way.

**Test.** `test_a_log_beside_a_plugin_does_not_make_it_pass_for_moved`, `test_the_programs_own_search_path_counts_too`, `test_a_plugins_own_search_path_does_not_make_it_pass_for_moved`,
and `test_a_new_release_of_a_package_may_not_bring_a_library_that_it_used_to_find_elsewhere` with the two tests after it.

**Cost.** The messages about code have one more field.

**Left.** A folder that is moved and then written to goes unnoticed if it is searched by a list that only the program knows ([since mended](restart-ran-other-code.md)). One that the rank had loaded a plugin from is [now known by its inode](swapped-working-folder-mixes-builds.md).
We tried to count such a folder whenever its parent had changed too, as it does in a rename. That caught the case, but brought this bug back in three tests, since a job also writes to its working folder.
The stamps of the two histories are alike, so only a record of the whole tree from the job's start could tell them apart. It was undone.

Reproducers: log-beside-plugin-ends-job, folder-moved-into-runpath-mixes-builds, log-beside-plugin-with-runpath-ends-job, plugins-own-path-lets-other-build-in, output-beside-program-refuses-its-plugin, output-beside-program-refuses-its-second-plugin
