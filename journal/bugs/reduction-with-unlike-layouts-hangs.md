# A reduction hung if one rank's datatype had gaps

**Showed.** A correct allreduce with the program's own operation hung from its 18th call.

**Found by** a model, testing as a user would.

**Cause.** Each rank chose between shared memory and messages by its own layout.

**Fix.** A rank whose items have gaps and are at most 64 bytes reduces a packed copy (`collectives/operands.hpp`), so only the size selects.

**Test.** Each trial of `test_no_call_succeeds_with_wrong_data_if_one_rank_gives_other_arguments` begins with a correct call in random layouts.

**Cost.** Such a rank copies its operands three times for each step. In return its job now uses shared memory.
