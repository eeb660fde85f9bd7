# A scatter that the root refused gave the others its next broadcast

**Showed.** With `MPI_ERRORS_RETURN`, the root got `MPI_ERR_COUNT` and went on. The others succeeded with the data of its next call.

**Found by** a model, testing as a user would.

**Cause.** A refused call took no sequence number, so the next had its tag. That held for any argument, and for the calls of files.

**Fix.** The generated entry point [notes the refusal](../collective-signatures.md#refused-calls), and the communicator's later signatures include it.

**Test.** `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments`, and `test_a_refused_call_is_not_taken_for_the_next`.

**Cost.** A program in which only some ranks make an invalid collective call can no longer go on with that communicator.
