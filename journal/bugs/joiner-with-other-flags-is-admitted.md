# A joiner with another `-x` was admitted

**Showed.** A machine joined with `-x SCALE=20`, got a rank at the next restart, and changed the total.

**Found by.** The outside check of 3982b716, on hosts (model-run). Its reproducer is `joiner-with-other-flags-is-admitted`.

**Cause.** Only the flags that shape the protocol were compared.

**Fix.** A joiner is also compared in the flags that reach the ranks or their files (`parameters_of_ranks`). The first nodes are not, since each may be given values of its own on purpose. The path of `--checkpoint-dir` is each host's own too.

**Test.** `test_a_machine_with_another_key_or_command_is_not_let_in`.

**Cost.** None.
