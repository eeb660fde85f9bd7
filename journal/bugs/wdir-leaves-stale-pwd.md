# With `--wdir`, `PWD` named the launcher's folder

**Showed.** `mpiexec --wdir /usr printenv PWD` printed the folder in which `mpiexec` had been started. A program that builds its paths from that variable, as Fortran
programs often do, would use the files of the wrong folder.

**Found by.** A tester.

**Cause.** The ranks inherited the variable. The test of `--wdir` ran a shell, which corrects it by itself.

**Fix.** `--wdir` sets it, unless `-x` does (`launch/run.cpp`).

**Test.** `test_pwd_names_the_folder_of_wdir_for_a_program_that_is_no_shell`, in `tests/jobs/launching/test_launcher.py`.

**Cost.** None.
