# A restored process counted too few subfolders

**Symptom.** After a rollback that had hidden a folder, `st_nlink` of the folder above was too low: 2 where a run without faults has 3.

**Cause.** A restored process takes the hidden folders out of its own `stat` results, and the tracer does so for other programs. But the process's own call stops for the tracer too, by another filter, so both subtracted.
It showed only beside a visible subfolder, since the count never goes below 2.

**Fix.** The process marks its call, and the tracer leaves that result's count alone.

**Test.** `test_a_restored_process_counts_each_visible_subfolder`.
