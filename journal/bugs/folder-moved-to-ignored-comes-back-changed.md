# A folder that the job had moved into an ignored one came back changed

**Showed.** The job moved a day's results to an ignored outbox and packed them there. After a kill the folder came back with the packed files, and the job's sum was empty, with status 0.

**Found by.** The outside check of 3982b716, on protected files (model-run).

**Cause.** Only the rename had a record.

**Fix.** The call also logs all that the folder holds, as if it were removed (`departures.hpp`). The undo keeps and removes what has been added, renames the folder back, and restores what is missing or changed. An exchange is treated alike.

**Test.** `test_ignored_edge.py`.

**Cost.** Such a folder's files from before the checkpoint are copied, as a single file always was.

Reproducers: folder-moved-to-ignored-comes-back-changed
