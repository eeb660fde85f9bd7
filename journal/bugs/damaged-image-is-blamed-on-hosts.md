# A damaged image in the folder was blamed on one host after another

**Showed.** A resume ended with status 127, and named no cure, though the checkpoint before was whole.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** An image that arrives damaged twice counts against its host. That fits one from memory, but all hosts read the same file in the folder.

**Fix.** A resume ends at once, with status 1. For a damaged, short or missing image it names `tocsin rewind`. It does not go back by itself, since that would pass an older version off as the newest.

**Test.** `test_a_damaged_image_is_blamed_on_no_host_and_a_rewind_gets_past_it` in `tests/jobs/protected_jobs/test_protect_folder_tier.py`.

**Cost.** None.
