# A scatter with a doubled count gave a rank its neighbour's data

**Showed.** The root sent blocks of 16 KiB, and the others expected 8. Rank 1 succeeded with the second half of the block of rank 0.

**Found by** a model, testing as a user would.

**Cause.** The root chose the star and the others the tree, and one long block was as large as two short ones.

**Fix.** Each message [says](../collective-signatures.md) whether it is a whole block, and otherwise of what size its sender thinks the blocks are.

**Test.** `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments`.

**Cost.** See [the signatures](../collective-signatures.md#cost).
