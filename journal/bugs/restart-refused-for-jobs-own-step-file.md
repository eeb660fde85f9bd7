# A restart was refused for the job's own step file

**Showed.** A wrapper read `$(<restart/step)`, which the job kept up to date. After a kill the job ended with 127, if that path had a symbolic link in it, or the job had replaced `restart` by a link or a rename. The reproducer is `restart-refused-for-jobs-own-step-file`.

**Found by.** The outside check of a61e0e5b, on the operator's tools (model-run). [An unreleased fix](restart-runs-edited-sourced-file.md) had caused it.

**Cause.** `$(<file)` passed for sourcing, and the job's writes were matched to a held file only by the text of the path.

**Fix.** A file that a shell reads until nothing comes is data. A sourced file of another name than a script's is also released when the job writes, links or renames any entry on the way to it, by whatever path. `linkat` and `symlink` now wait for the lease too.

**Test.** `test_a_file_whose_text_a_shell_substitutes_may_change` and the next, in `tests/jobs/same_code/test_changed_scripts.py`.

**Cost.** Without `--protect`, one datagram for each new link.
