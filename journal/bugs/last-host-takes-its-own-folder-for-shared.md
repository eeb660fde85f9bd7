# The last host's own folder passed for a shared one

**Showed.** Of two hosts with a folder each, one was lost. When it joined again the job ended. Later the last host did not even go on, but waited for another.

**Found by.** The outside check of 3982b716, on hosts (model-run).

**Cause.** The last host wrote its images to its own folder, where the newcomer could not read them. The wait came from counting room for parity, of which a single node holds none.

**Fix.** The newcomer [stays a spare](join-without-the-shared-folder-ends-job.md) while the images are there. The last node's room is counted without parity.

**Test.** `test_the_last_host_goes_on_with_a_folder_of_its_own`, in `tests/jobs/protected_runs/test_protect_moves.py`.

**Cost.** None.

**Left.** The images stay on that one host's disk, even if they would fit in the memory of both.

Reproducers: last-host-takes-its-own-folder-for-shared
