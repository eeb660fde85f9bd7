# A large scratch file prevents the stop of a job of one node

**Showed.** With 300 MB in `$TMPDIR` and 256 MB of room in `--checkpoint-dir`, no checkpoint reached the disk, and `tocsin checkpoint --stop` failed. It is a regression: e21f217d stops.

**Found by.** An outside check of the fixes for hosts' local files (model-run).

**Cause.** `CarriedFiles::find_sharing` carries all of such a job's files in `$TMPDIR`, `/tmp` and `/dev/shm`, whether or not they fit.

**Fix.** If the only host's flush finds no room, the next checkpoint carries nothing (`agent/protect/carry_limit.hpp`), and a stop or `tocsin checkpoint` takes it at once.
Except at a stop, that needs files of over twice the size that has fitted before. Asking `statvfs` beforehand was rejected by reading: it knows neither quotas nor how small a flush of changes is.

**Test.** `tests/jobs/protected_runs/test_protect_large_scratch.py`.

**Cost.** One failed flush, with its warning. Such a checkpoint cannot be resumed once `$TMPDIR` has been cleaned, as in 0.3.0.

Reproducers: large-scratch-file-prevents-stop-of-one-node-job
