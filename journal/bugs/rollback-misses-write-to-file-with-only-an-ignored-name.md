# A rollback missed a write to a file that had a name in an ignored folder

**Showed.** A file had two names. After the checkpoint the job moved one into an ignored folder, removed the other, and wrote through its descriptor. After a rollback the removed name had the new bytes, and the moved one was a separate file with the old.

**Found by.** A test of [link counts](open-file-counts-a-link-too-many.md).

**Cause.** A file that leaves the watched paths counted as removed, and came back as a copy. Its bytes then counted as saved, so the later write was undone only on that copy.

**Rule.** No copy stands for a file that has other names. It departs as a folder does (`departures.hpp`), and the undo renames it back. If it is gone from there, its name comes back as a link to another of its names, which may be the journal's.
To record the move as the removal of one link was rejected: the ignored name would stay, and the repeated rename between two links of one file would do nothing.

**Test.** `test_a_file_goes_back_whole_after_one_of_its_names_has_moved_to_an_ignored_folder`, with nine orders of writes, moves and removals.
