# A case whose code had been installed, or cached, was called finished

**Showed.** With no fault, a second case that differed in a variable exited with 0 and never ran: if the program that read the variable lay below `/usr/workspace` or in `site-packages`,
or if a Python module read it, and had its byte code cached.

**Found by.** A tester of the latest fixes.

**Cause.** [The record of what a job has run](case-behind-module-load-is-called-finished.md) took all of `/usr` and of Python's folders for the system's, and knew only two kinds of script. Python does not open
the source of a cached module.

**Fix.** Only the folders that a distribution fills are the system's. Byte code stands for its source. An installed module is recorded if it looks at the environment, and only a name in quotes counts there.
The scripts of the usual interpreters are known by their names.

**Then.** The first fix recorded a package as one folder. A tester found that this missed its compiled parts, and refused a resume for a word in any of its files, such as `COLORTERM`.
The second missed a module of constants, so one that quotes a word in capitals is recorded too: `test_one_module_may_name_the_variable_that_another_reads`.

**Test.** `test_of_an_installed_package_only_what_has_run_and_reads_a_variable_counts`,
`test_a_module_that_python_has_cached_names_the_variables_of_its_case` and `test_the_users_program_may_be_installed_among_the_systems`, in `tests/jobs/protected_runs/test_checkpoint_folder.py`.

**Cost.** Each node reads the source of each installed module once. A changed variable that only some library reads now gets a run refused, with the way to go on.

**Left.** [Data files](case-in-data-file-called-finished.md) were still not looked at.

Reproducers: case-below-usr-called-finished, case-in-cached-python-module-called-finished, case-in-compiled-python-extension-called-finished, resume-from-another-terminal-refused, case-named-in-module-without-environ-called-finished
