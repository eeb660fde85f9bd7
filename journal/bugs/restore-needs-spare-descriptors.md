# A rank at its limit of descriptors could not be restored

**Showed** A rank with fewer than 20 descriptors to spare under its hard limit was saved, and the job ended at its first fault.

**Found by.** An attack on an earlier fix, or a check of the promises.

**Cause** A restore has its channels, the image and some copies open beside the image's files.

**Fix** A protected rank holds 32 descriptors in reserve, and lets go of them for each checkpoint (`mpi/protect/descriptor_reserve.hpp`). A process that
still lacks the room, such as a script, is not saved, and the job says why.

**Test** `test_a_rank_that_has_run_out_of_descriptors_comes_back` in `tests/jobs/protected_processes/test_protect_limits.py`.

**Cost** A protected program can open 32 files fewer.

Reproducers: restore-needs-spare-descriptors
