# A resume confirmed a version whose files were cut short

**Showed.** Two parts had lost their ends, where the parity is. A job resumed, and confirmed the version on disk. One empty disk then lost it.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** A resume took a part's name for a whole part. It reads parity only if a shard is damaged.

**Fix.** A resumed job writes its version again before it confirms it, unless it has [read all of it back](reader-on-one-node-strips-checkpoints-parity.md) from a shared folder.

**Test.** `test_a_resume_replaces_parts_whose_copies_are_cut_off` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** A resumed job writes its version once, while it runs. Meanwhile the folder holds that version twice.

Reproducers: resume-confirms-version-with-cut-files
