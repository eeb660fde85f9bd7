# A mapped result at an ignored path was not synced

**Showed.** A job wrote its result, under `--protect-ignore`, through a shared mapping whose descriptor it had closed before a checkpoint. It was marked as
finished, and a power cut left none of the result.

**Found by.** An attack on [the fix for ignored files](ignored-files-not-synced.md).

**Cause.** At a checkpoint, ignored files were carried over into the next version only by their descriptors.

**Fix.** So are those that a process has mapped shared.

**Test.** `test_so_does_one_there_that_has_been_mapped_since_before_a_checkpoint`, in `tests/jobs/protected_runs/test_protect_resuming.py`.

**Cost.** With `--checkpoint-dir`, each checkpoint reads each process's list of mappings once more.

Reproducers: ignored-mapped-file-not-synced
