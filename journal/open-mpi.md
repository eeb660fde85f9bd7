# Open MPI's binary interface

Of 40 Debian packages that use MPI, 30 are built for Open MPI. Its handles are addresses of objects that the library exports, its status
has another layout, and about 100 constants differ. These choices were made on paper; the cost of a call has not been measured.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where to convert | A generated layer that calls `libmpi.so.12` | A second set of entry points over the core saves a call, but compiles and ships the core twice, and the core's handle tables would have to know both |
| Predefined handle to ours | Look its address up in a small table | Storing our handle in the object is quicker. But a datatype that matters only at the root may be any garbage, and reading through it would crash |
| Other handles | Our integer, with bit 62 set | A real object for each would need a lifetime of its own |
| Reductions and error handlers | A fixed pool of adapters, one for each distinct function | MPI passes these callbacks no state. Making code at run time needs executable memory |
| Fortran | The same generator, on integer handles | Our own Fortran library calls `PMPI_` names, which in such a process are Open MPI's |

The pools hold 256 reduction functions and 32 error handlers of each kind. A program that needs more is ended with a message.

The first run from Fortran failed on a null info object: parameters of the kind `hints` were passed as plain integers. So the tests compile our own
programs with Open MPI's headers, which uses far more calls than an application does.
