# A frozen node was taken to share an unlinked file

**Showed.** After a node on the same machine had frozen, a restored rank removed a file that it had open. The job ended: the rank "shares" it "with another
process".

**Found by.** A campaign of random file operations.

**Cause.** That process was the rank's own predecessor, or the frozen node's tracer.

**Fix.** A stopped tracer and its processes do not count. Nodes that are only paused are covered by [the lists that go with the
votes](unlinked-file-is-no-longer-shared.md).

**Test.** `test_a_frozen_node_does_not_count_as_sharing_an_unlinked_file` in `tests/jobs/protected_files/test_protect_names.py`.

**Cost.** None in a job without a frozen node.
