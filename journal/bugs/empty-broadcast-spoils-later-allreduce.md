# After one rank's empty broadcast, a correct allreduce gave a wrong sum

**Showed.** The rank that had given a count of 0 then got another rank's input in place of the sum.

**Found by** a model, testing as a user would.

**Cause.** It had skipped a round in shared memory, and took the post of one phase for that of the next. Both had the same number and size.

**Fix.** A post's stamp includes the round in which its collective began, so ranks that are out of step refuse each other's.

**Test.** `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments`.

**Cost.** See [the signatures](../collective-signatures.md#cost).
