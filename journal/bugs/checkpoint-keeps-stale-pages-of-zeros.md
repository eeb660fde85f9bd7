# A checkpoint saved zeros for a page that another rank had filled

**Showed.** Rank 1 put data into a protected window of rank 0, which was already in `tocsin_checkpoint`, and then made that call itself. The next job restored zeros in that page.

**Found by.** A second outside check (model-run).

**Cause.** A rank listed its pages of zeros before it had met the others, and copied the rest afterwards. Nor did it wait for the others' copies, so its next step could change what they saved.

**Fix.** A rank lists those pages again once it has met the others, and all meet again after their copies.

**Test.** `tests/jobs/checkpoints/test_checkpointed_windows.py`.

**Cost.** A second read of the pages of zeros, and one more allreduce, in which each rank waits for the slowest copy.

Reproducers: checkpoint-keeps-stale-pages-of-zeros
