# A removed file came back with what a lost node had written to it since

**Showed.** A rank removed a file and kept it open, the job took a checkpoint, the rank wrote to the file, and its node fell silent. A rollback to before the removal brought the file back
with the new bytes, and the job went on. Two rollbacks, one to each checkpoint, ended the job with "somebody else has changed".

**Found by.** Two of the first 500 jobs of random operations with lost nodes.

**Cause.** Such a file has a link in the journal's folder of each version. The undo replaced the newer link by a copy and took the writes back there. The older link still led to the original.

**Fix.** When a link in the journal is replaced, those of the other versions are made to lead to the copy.

**Test.** `test_a_removed_file_that_a_lost_node_wrote_in_a_later_version_comes_back`.

**Cost.** None.
