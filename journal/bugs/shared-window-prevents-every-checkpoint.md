# A job with a shared window never got a checkpoint

**Showed.** Six nodes of six ranks, each with a window of 32 MiB, confirmed 0 of 16 tries: "rank 8 has outgrown the room for its image".

**Found by.** A model, testing as a user would.

**Cause.** A region was saved by whichever rank asked first, and each rank's room was predicted from its last image.

**Fix.** The ranks that map a region [save fixed shares of it](../windows-in-images.md). A node whose images outgrow their room [saves again](../saving-again.md) in the same pause.

**Test.** `test_one_copy_of_a_shared_window_and_of_work_arrays_that_vary` in `tests/jobs/protected_jobs/test_protect_generated_memory.py`, and `tests/agent/protect/region_layout_test.cpp`.

**Cost.** No rank parks its threads until each rank of its node has taken the library's lock.
