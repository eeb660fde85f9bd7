# A full checkpoint folder stopped a rollback and a resume

**Showed.** A job could not resume while its `--checkpoint-dir` was full, though its checkpoint was whole and its files were elsewhere. The loss of a
node could end a job in the same way.

**Found by.** A developer, while mending or attacking another fix; who it was is not recorded.

**Cause.** A writer was fenced by writing one byte to its file, which takes a block.

**Fix.** The file is lengthened by a hole.

**Test.** `test_a_lost_node_is_fenced_on_a_full_disk` in `tests/snapshot/files/test_journal_folders.py`.

**Cost.** None.

Reproducers:
