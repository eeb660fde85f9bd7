# A global libmpi.so breaks a module for Open MPI

**Showed.** Python opens `libmpi.so` with `RTLD_GLOBAL`, as Open MPI advises, and then a module that was built for Open MPI. The module's first call with a handle ends the job: "comm is not a communicator".

**Found by.** An independent tester of the clients and connectors.

**Cause.** Our `libmpi.so` is the linker's name for `libmpi.so.12`, which has MPICH's interface. Once that is in the global scope, the module's calls bind to it, with Open MPI's handles.

**Fix.** None: it is open, and none was tried. Nothing tells which interface the program wants when it opens that name. Each way that was considered would harm something that works:

| Way | Harm |
|---|---|
| Open `libmpi.so.40` if the system's `libmpi.so` is Open MPI's | A module that was built with our `mpicc` then fails in the same way |
| Drop `RTLD_GLOBAL` | A module that is linked with no MPI no longer loads |
| Open the module with `RTLD_DEEPBIND` | It then bypasses every preloaded library, ours and allocators among them |

A program can open `libmpi.so.40` instead.

**Test.** [The known issue's](../../tests/known_bugs/mpi/global-libmpi-breaks-open-mpi-module), which is expected to fail.

Reproducers: global-libmpi-breaks-open-mpi-module
