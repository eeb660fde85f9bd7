# A rollback filled a sparse file that was removed while open

**Showed.** A file of 4 KiB came back with 128 MiB allocated. 0.3.0 kept it by a link, so it stayed sparse.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** Such a file is saved by its bytes, which were read through holes.

**Fix.** That of [rollback-fills-holes-of-sparse-file](rollback-fills-holes-of-sparse-file.md).

**Test.** `test_a_sparse_file_keeps_its_holes`, in the case "removed while open".

**Cost.** None beyond that of the other fix.

Reproducers: rollback-fills-removed-open-sparse-file
