# An extension that finds another MPI by its `DT_RPATH` runs as jobs of one rank

**Showed.** Python opened an extension that was built for MPICH, with `DT_RPATH`. Each rank ran alone, said so at its exit, and exited with 127. Behind `| tee log` the job's status was 0.

**Found by.** An independent tester of the clients and connectors.

**Cause.** The preloaded library puts our MPI in place of another only for what is loaded before `main`. `DT_RPATH` outranks `LD_LIBRARY_PATH`.

**Not fixed**, and no code was tried. To preload our MPI into every process cannot work, since the two interfaces define the same names. What is left is to stand in for `dlopen`,
or to audit every process, and either would change how all programs load. `LD_PRELOAD` with our `libmpi.so.12` or `libmpi.so.40` gets round it, if that is the name that the extension needs.

**Test.** [`extension-with-rpath-runs-copies`](../../tests/known_bugs/launching/extension-with-rpath-runs-copies), which is expected to fail.

**Cost.** None.

Reproducers: `extension-with-rpath-runs-as-copies`.
