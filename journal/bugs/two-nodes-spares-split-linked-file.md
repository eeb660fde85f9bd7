# Two names of one file came back as two files

**Showed.** Ranks on two nodes each removed a name of a file, and the user removed the last. After a rollback, a write by one of
the job's names did not show by the other.

**Found by.** A tester who attacked the undoing of hard links.

**Cause.** Each node keeps a spare copy of such a file, and each name came back from its own.

**Fix.** All come back from the first copy. The writes since are undone on it, as they are when one node has removed every name.

**Test.** `test_names_that_two_nodes_have_removed_come_back_as_one_file` in `tests/snapshot/files/test_names.py`, which fails on
the old code.

**Cost.** None.

Reproducers: two-nodes-spares-split-linked-file
