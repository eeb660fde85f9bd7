# A file without a name lost its attributes in a rollback

**Showed.** A result that was an `O_TMPFILE` at the checkpoint lost its extended attributes. A removed file came back with a new time, and `linkat` could then give it a name.

**Found by.** The outside check of e21f217d, on protected files (model-run). The generated file jobs found the second.

**Cause.** The restore made each anew by `O_TMPFILE`, with only its bytes and mode.

**Fix.** The image holds its owner, group and extended attributes, access lists included, beside its times. A file that had been removed is made with `O_EXCL`.
The kernel then names both kinds `#INODE`, so the restore marks the removed kind by a write hint on its inode. A table in the process would go wrong once the inode's number was used again.

**Test.** `test_protect_nameless_files.py`.

**Cost.** Two more calls for each such file at a checkpoint. The mark of the format is `TocsImgH`.

**Left.** An `O_TMPFILE` that could not be linked, because of `O_EXCL` or an earlier link, can be after a restore.

Reproducers: rollback-strips-attributes-of-nameless-file, restored-removed-file-is-new
