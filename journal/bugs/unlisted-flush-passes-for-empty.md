# A flush that could not be listed passed for an empty one

**Showed.** The folder of a salvaged version 2 could not be read. A job restored version 1 as the newest, with no word.

**Found by.** The outside check of 3982b716, on the store (model-run).

**Cause.** `examine_flush` ignored errors of the listing, and so missed the records `salvaged` and `written-N`. `remove_if` likewise took a failed look-up of `salvaged` for its absence.

**Fix.** Such an error fails the listing, unless the flush has been removed meanwhile. A record that cannot be looked up counts as present.

**Test.** `test_a_salvaged_version_that_cannot_be_listed_is_not_passed_over` in `tests/jobs/checkpoints/test_flushing_again.py`.

**Cost.** At first, a node's part of a flush failed once on NFS 4, which gives `ESTALE` for an old flush that another node removes during the listing. Such a listing is now repeated, once
(`test_a_stale_handle_in_the_listing_of_a_flush_fails_nothing`, with a stand-in for that error).
