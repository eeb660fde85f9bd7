# A global libmpi.so broke a module for Open MPI

**Showed.** Python opened `libmpi.so` with `RTLD_GLOBAL`, as Open MPI advises, and then a module that was built for Open MPI. The module's first call with a handle ended the job: "comm is not a communicator".
So did a module for MPICH or the standard ABI after a global `libmpi.so.40`, and any other such pair.

**Found by.** An independent tester of the clients and connectors.

**Cause.** Our `libmpi.so` is the linker's name for `libmpi.so.12`, which has MPICH's interface. Once that is in the global scope, the module's calls bind to it, with Open MPI's handles.

**Fix.** Nothing tells which interface the program wants when it opens that name, but each module names its own. If that is not the global one, our `dlopen` opens the module first, and points the MPI slots of its global offset table at its own interface.
A slot that a profiling tool has taken stays, and so does a module that names no MPI. These ways were rejected:

| Way | Harm |
|---|---|
| Open `libmpi.so.40` if the system's `libmpi.so` is Open MPI's | A module that was built with our `mpicc` then fails in the same way |
| Drop `RTLD_GLOBAL` | A module that is linked with no MPI no longer loads |
| Open the module with `RTLD_DEEPBIND` | It then bypasses every preloaded library, ours and allocators among them |

**Test.** `test_an_extension_keeps_its_interface_whichever_is_global` and `test_an_extension_in_fortran_keeps_its_interface` in `tests/jobs/binaries/test_opened_libraries.py`. Seven of their eight cases failed before.

**Cost.** Such a module stays loaded after `dlclose`.

**Then.** A check of that fix (model-run) found two cases that it had missed. Both were as old as the bug.

| Case | Cause | Fix |
|---|---|---|
| After a global `libmpi.so.40`, a module for MPICH's `mpi_f08` summed `MPI_IN_PLACE` to 0, with status 0 | `libmpifort.so.12` calls its own functions through slots, and only the slots of undefined names were changed | All are |
| A module that was opened lazily failed if `libmpi.so` became global before its first call | Slots were changed only when a module was opened | They are changed too when the first interface becomes global |

The Fortran test now has all three bindings, and `test_a_lazy_extension_keeps_its_interface_when_one_becomes_global_later` is new. Four of their cases failed before.

**Left.** A call from such a module's constructor still reaches the global interface, since nothing of ours runs between a later module's relocation and its constructors ([test](../../tests/known_bugs/mpi/constructor-calls-global-interface)).
By the code, so does a call through a pointer to an MPI function in its static data, and a lazy module's call after a *module* for another interface has been opened with `RTLD_GLOBAL`.

Reproducers: global-libmpi-breaks-open-mpi-module, mpich-f08-module-sums-zeros-after-global-open-mpi, lazy-module-breaks-on-later-global-mpi
