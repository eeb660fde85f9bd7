# Views and short reads in external32

**Showed.** Ranks that interleaved `MPI_LONG`s by a stride in bytes overwrote each other, and every call succeeded. A read that met the end
of the file within an item of its datatype dropped that item's numbers.

**Found by.** The review of b32fbab.

**Cause.** A view scaled every displacement of the filetype by the ratio of the etype's two sizes. MPI takes a filetype as if its
constructors had run on a machine whose memory is like the file: displacements in items follow the items, and those in bytes stand.
A read converted only whole items.

**Fix.** A derived type's layout is now worked out from its recorded arguments and its components' layouts (`mpi/datatypes/layouts.hpp`).
A view and `MPI_File_get_type_extent` do that again with the widths of the file's representation, a registered one included.
A read converts and counts each number that the file holds whole.

**Test.** `test_a_representation_scales_only_displacements_that_count_items` and
`test_a_read_that_ends_within_an_item_delivers_its_numbers` in tests/jobs/mpi/test_file_io.py.

**Cost.** A file that was written through a filetype with byte displacements, in a representation that changes the etype's width, has the
old, wrong layout.

Reproducers: external32-byte-strides, external32-short-read
