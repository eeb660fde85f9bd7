# A gather whose root sent nothing delivered nothing, and succeeded

**Showed.** The root gave a `sendcount` of 0 and a `recvcount` of 1, and got none of the other ranks' blocks. By reading, the root of an `MPI_Scatter` with a `recvcount` of 0 likewise sent nothing.

**Found by.** A model, testing as a user would.

**Cause.** A rank whose own block is empty takes the call for an empty one, and so never meets the others' signatures.

**Fix.** Such a root gets `MPI_ERR_COUNT`, which names `MPI_IN_PLACE`. In a broadcast or a reduction one count serves for both sides, so a rank with 0 expects no data.

**Test.** `test_a_root_whose_own_block_is_empty_gets_an_error`.

**Cost.** A gather in which every rank sends 0 bytes to a root that has room for more now fails. MPI forbids it. To tell the two apart, every empty gather would have to communicate.
