# A copy that was shorter than asked left the job's own bytes kept

**Showed.** A rank wrote a file, and `cat header 1<>file` overwrote its start. A rollback kept the rest of that block in `tocsin-kept-*`, though nobody else had touched it. The files were right.

**Cause.** A write that ends within a block records the bytes that it displaces there, so that the earlier write of that block can still be proved. `cat` asks `copy_file_range` for far more
than its source holds, so the record was made for the wrong block.

**Rule.** A copy from a file is planned to end where its source does.

**Test.** `test_a_copy_that_ends_with_its_source_leaves_the_rest_of_its_last_block_the_jobs`.

**Left.** The end of a `splice` from a pipe, or of a copy from a file that changes its size meanwhile, is known only after the call. Less than a block is then kept for nothing.
Reading all that such a call may displace would cost each one a copy.
