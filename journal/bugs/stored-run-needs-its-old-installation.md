# A run of 0.2.0 needs its old installation

**Showed.** Once that had been removed, the resume was refused, and told the user to install it again.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** Only the build that saved a process can restore it, and 0.2.0 kept no copy of itself in the folder.

**Fix.** Not fixed, and none has been tried since it was reproduced.

**Test.** [`stored-run-needs-its-old-installation`](../../tests/known_bugs/store/stored-run-needs-its-old-installation), which is expected to fail.
