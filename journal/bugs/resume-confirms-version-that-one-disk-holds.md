# A resume confirmed a version that one disk held

**Showed.** A run moved from five nodes on one host to five hosts, each with its own folder. `tocsin_wait` confirmed the restored version on disk, though all its parts were on the first. Without that disk, the next job began afresh with status 0.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A resume counted parts against nodes, and did not ask which disks held them. And a search that found no commit record ignored the other records, which showed that there had been a version.

**Fix.** A resumed job writes its version again before it confirms it, unless it has [read all of it back](reader-on-one-node-strips-checkpoints-parity.md) from a shared folder. A job that finds no version refuses to begin if a `written-*` record counts parts that are mostly missing, or if a branch record names a restored version.

**Test.** `test_a_resume_spreads_a_version_that_one_disk_holds` and `test_no_job_begins_afresh_on_disks_that_show_a_version_and_lack_it` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** A resumed job writes its version once, while it runs. Meanwhile the folder holds that version twice. To start over after a resume, `.tocsin-branch.*` must be removed too, which `rm DIR/*` does not do. The refusal says so.

Reproducers: resume-confirms-version-that-one-disk-holds
