# A pointer to a component sent the record's other components

**Showed.** In a binary for MPICH's `mpi_f08`, a reduction through `p => cells%x` read and overwrote `cells%y`. MPICH 4.0.2 does the same, and 0.3.0 was right.

**Found by.** The outside check of e21f217d, on the clients (model-run).

**Cause.** [An earlier fix](reshaped-array-is-sent-as-its-first-element.md) ignored the descriptor's `span`, in the belief that gfortran packs a component before any call. It does not for a pointer dummy.

**First attempt, undone.** We trusted any span that could be a record's size. Where gfortran leaves the span unset, the stack often holds such a number, and a reshaped local array was then sent as garbage.

**Second attempt, dropped.** Trust the span if gfortran 12 or later built the caller. We printed the descriptors of 57 kinds of argument, over a stack that was filled with a known number:

| gfortran | The span is unset in |
|---|---|
| 9.5, 10.4, 11.3 | A whole allocatable array that was assigned from `reshape`, `pack` or `matmul` |
| 12.2 | None |
| 14.4 | Those arrays, and their sections too |

**Fix, in part.** In every such case the data is on the heap. So the span is believed if the data lies in a loaded object or on the calling thread's stack.

**Not fixed** for records on the heap, or on another thread's stack. A section of a reshaped array whose span happens to be 8 has the very descriptor of a pointer to a component of records of 8 bytes, within a block of the same size.
So neither the descriptor nor the allocator can tell them apart. These binaries are built for MPICH, and those that are right there must be right here. Our own `mpifort` does not have the fault.

**Test.** `test_a_pointer_to_a_component_leaves_the_other_components_alone` in `tests/jobs/mpi/test_fortran.py`. [The known issue's](../../tests/known_bugs/mpi/mpich-f08-pointer-to-component-sends-other-fields) now allocates its records, and is expected to fail.

**Cost.** One `dladdr` for each look at an array whose span exceeds its element.

Reproducers: mpich-f08-pointer-to-component-sends-other-fields, reshaped-local-array-is-sent-with-wrong-stride
