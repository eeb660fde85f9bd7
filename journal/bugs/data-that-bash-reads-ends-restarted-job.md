# A list that bash read by its number ended a restarted job

**Showed.** A wrapper ran `exec {fd}<list; read -u $fd case`. The user added a line, and after a kill the job ended with 127. The reproducer is `data-that-bash-reads-ends-restarted-job`.

**Found by.** The outside check of bc7f3ddb, on the clients (model-run). [An unreleased fix](restart-runs-edited-sourced-file.md) had caused it.

**Cause.** bash moves such a descriptor and closes the first, just as dash does with a file that it sources.

**Fix.** In bash a file counts as sourced only if it was read by one call for exactly its size.

**Test.** `test_a_file_that_bash_reads_by_its_number_may_change` in `tests/jobs/same_code/test_changed_scripts.py`.

**Left.** `read -u 3 x 3<list` asks for 4,096 bytes, so a list of just that size still passes for sourced.
