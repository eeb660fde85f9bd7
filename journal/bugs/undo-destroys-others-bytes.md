# A rollback destroyed other people's bytes, and blamed them for what they had not done

**Showed.** Seven known issues with one cause. A rollback undid an edit that had kept a file's size and time, if the file had a second name, lay on a file server or had come back from
an archive; another program's store into a mapped file; and an overwrite inside a lost node's write. A writer on another host lost its lines to a file that a copy had replaced. A resume that was
refused after its undo had removed the last run's result. And a `chmod` that changed nothing ended the job if the file was large.

**Cause.** The undo judged by times, sizes and, within a budget, checksums of whole files. Whatever those did not show counted as the job's.

**Fix.** [Hashes of the job's writes prove which bytes are its own](../proving-whose-bytes.md). The rest stays in place or is kept.

**Tests.** `tests/snapshot/files/test_kept_bytes.py`, `test_random_outsider.py` and `test_the_bytes_decide_at_once_and_in_a_file_of_any_size`; `tests/jobs/protected_files/test_protect_kept_bytes.py`.

**Cost.** See that page.
