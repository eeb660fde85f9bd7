# A host that fell silent during its undo ended the job

**Showed.** A rollback was removing 1,600 new files when the host that did so lost power. The job ended with "a node was lost in the midst of changing", though that call was Tocsin's own.

**Cause.** A silent node may only be frozen. Its `unlink` could land after the job had made the file again, and nothing can fence that call.

**Fix.** An undo removes a file by renaming it into a folder of its own in the journal. The next undo removes that folder first, so a late `rename` fails.

**Test.** `test_a_node_that_is_lost_as_its_undo_removes_a_file_ends_no_job_and_removes_no_later_one`.

**Cost.** One more call for each file that a rollback removes.

**Left.** The job still ends if the node falls silent while its undo renames, links back, replaces or changes the mode of a file, removes a folder, or clears the logs.
