# A rank that died inside `open` made the rollback blame somebody else

**Showed.** Nobody had touched a file, yet the job ended with "somebody else has removed /mesh.dat since the job read it". The path lacked its folder.
`test_fortran_records_come_out_as_without_faults` failed so by chance.

**Found by.** That test. A model, testing as a user would, then repeated it by holding up the tracer at one call.

**Cause.** The tracer read the path from the rank's memory, and then the rank's working folder from `/proc`. If the rank died in between, the folder was taken to be empty.
So `/mesh.dat` was noted as another path to the input, and the rollback missed it. The names of a listing got the same treatment.

**Fix.** A failed look at a thread gives no path and no note. It costs nothing.

**Test.** `Tracee.APathFromAFolderThatCannotBeFoundIsNoPath`.
