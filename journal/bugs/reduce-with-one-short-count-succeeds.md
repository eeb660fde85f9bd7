# A reduction with one short count succeeded with old data

**Showed.** One of three ranks gave `MPI_Reduce` 2,999 items for 3,000. The last sum included a number from an earlier call.

**Found by** a model, testing as a user would.

**Cause.** Stripes are rounded up, so near counts had one length, and a reader compared only that.

**Fix.** Each post carries [a signature](../collective-signatures.md) of the whole size.

**Test.** `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments`.

**Cost.** See [the signatures](../collective-signatures.md#cost).
