# A chmod that changed nothing passed for an edit

**Showed.** A job was interrupted, and its user ran `chmod a+r` on a result that had that mode. The resume ended with "somebody else has changed". So did a rollback after a hard link had been made and removed.

**Found by.** A tester who acted as an operator.

**Cause.** Only the ctime had moved, as it does after an edit whose time is put back. To undo such an edit would lose data, so the job ended.

**Fix.** The bytes tell them apart. A burst of writes ends with a checksum of its file, and so does the mark of a node that leaves or exits. A ctime with no other explanation passes if the file still has that checksum.

**Test.** `test_a_checksum_tells_an_idle_chmod_from_an_edit`.

**Cost.** The tracer reads local outputs back, mostly from the cache, and the job's calls wait meanwhile. That is limited to files of 64 MiB, and to 64 MiB/s after the first 256 MiB. Format: bursts have a checksum.

**Left.** A file with no checksum is judged as before ([since fixed](undo-destroys-others-bytes.md)): one beyond those limits, or whose burst a checkpoint,
a crash or the `chmod` itself has ended. To cover those, every write would have to be read back.

Reproducers: idle-chmod-makes-checkpoint-useless, passing-link-taken-for-an-edit
