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

**First fix.** In every such case the data is on the heap. So the span is believed if the data lies in a loaded object or on the calling thread's stack.

**Second fix.** For records on the heap, or on another thread's stack, [neither the descriptor nor the allocator can tell](../limits.md#a-pointer-to-a-component-in-mpichs-mpi_f08), but the compiler can.
The span is believed if every loaded file with Fortran in it names GCC 12, and no other, in its `.comment` section. It has to be all of them, since one library may allocate the array that another passes. `strip` keeps that section, and Debian's packages lose it.
gfortran 13 was not at hand, and so is not trusted.

**Left.** Any other binary behaves as on MPICH. Our own `mpifort` does not have the fault.

**Test.** `test_a_pointer_to_a_component_leaves_the_other_components_alone` and the next, in `tests/jobs/mpi/test_fortran.py`.

**Cost.** One `dladdr` for each look at an array whose span exceeds its element. At the first such array on the heap, a thread reads the names in each loaded file.

Reproducers: mpich-f08-pointer-to-component-sends-other-fields, reshaped-local-array-is-sent-with-wrong-stride
