# A plain Fortran OPEN made an input an output

**Showed.** A program read an input of which each host had a copy on its own disk, after `open(10, file=...)`. A lost node then ended the job, for holding
"the only copy" of it.

**Found by.** An attack on the checks of inputs on a host's own disk.

**Cause.** gfortran opens with `O_RDWR | O_CREAT`, and any call that might create a file counted as a change to it.

**Fix.** It does not if the file is there, and is opened so that it may be only read. The first write makes it an output, as after an open without `O_CREAT`.

**Test.** `test_an_input_that_is_opened_as_fortran_does_is_an_output_only_once_it_is_written`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** While such a file is open and unwritten, it is read for its digest as other inputs are, and a change to it between two runs is the user's own doing.

Reproducers: fortran-open-makes-local-input-an-output
