# A case whose code had been installed, or cached, was called finished

**Showed.** With no fault, a second case that differed in a variable exited with 0 and never ran: if the program that read the variable lay below `/usr/workspace` or in `site-packages`,
or if a Python module read it, and had its byte code cached.

**Found by.** A tester of the latest fixes.

**Cause.** [The record of what a job has run](case-behind-module-load-is-called-finished.md) took all of `/usr` and of Python's folders for the system's, and knew only two kinds of script. Python does not open
the source of a cached module.

**Fix.** Only the folders that a distribution fills are the system's. Byte code stands for its source, and an installed package is recorded as one folder, which is searched only if a variable has changed.
The scripts of the usual interpreters are known by their names (`base/script_name.hpp`).

**Test.** `test_a_module_that_python_has_cached_names_the_variables_of_its_case` and `test_the_users_program_may_be_installed_among_the_systems`, in `tests/jobs/test_checkpoint_folder.py`.

**Cost.** A file in the checkpoint folder for each package. A changed variable that only some package names now gets a run refused, with the way to go on.

**Left.** A variable is missed if only a data file names it, or code in `/usr/bin` or `/usr/lib`, or if its name is computed. `-x NAME` makes any count.

Reproducers: case-below-usr-called-finished, case-in-cached-python-module-called-finished
