# A checkpoint saved zeros for a page that another rank had filled

**Showed.** Rank 1 put data into a protected window of rank 0, which was already in `tocsin_checkpoint`, and then made that call itself. The next job restored zeros in that page.

**Found by.** A second outside check (model-run).

**Cause.** A rank listed its pages of zeros before it had met the others, and copied the rest afterwards. Nor did it wait for the others' copies, so its next step could change what they saved.

**Fix.** The ranks meet before they look at their blocks, and again once they have copied them.

**Test.** `tests/jobs/checkpoints/test_checkpointed_windows.py`.

**Cost.** Two more allreduces of one word, and each rank waits for the slowest copy.

Reproducers: checkpoint-keeps-stale-pages-of-zeros
