# Small lapses of the tools

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

| Showed | Cause | Fix | Test |
|---|---|---|---|
| `tocsin doctor` passed a `--checkpoint-dir`, `--output-dir` or `--events` that `mpiexec` then refused | It never looked at the first, and not at the others' types | It does, with `mpiexec`'s own check of the folder's owner | `test_a_path_that_mpiexec_would_refuse_is_a_problem` |
| `tocsin status --json` exited with 0 if its output could not be written | The last flush was not checked | Every command checks it | `test_a_tool_fails_if_its_output_cannot_be_written` |
| Over ssh, only the launcher's own host had its umask and its stack limit | A login sets its own | The launcher sends both. A host's stack limit is only ever raised | `test_every_host_gets_the_launchers_umask_and_stack_limit` |

**Cost.** None.

Reproducers: none.
