# A lone rank's reduction of an absolute datatype ran out of memory

**Showed.** A user-defined reduction on one rank, with `MPI_BOTTOM` and a type that spans the heap and the stack, gave `MPI_ERR_NO_MEM`.

**Found by** a model, testing as a user would, just after [the fix that caused it](reduction-with-unlike-layouts-hangs.md).

**Cause.** That fix set aside two buffers of the type's whole extent, even where nothing is combined.

**Fix.** Operands are packed only where the collective may use shared memory.

**Test.** `test_a_lone_rank_reduces_a_type_that_spans_all_memory`.

**Cost.** None.
