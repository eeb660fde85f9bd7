# A version that could be restored was not

**Showed.** A pause of 2.5 s during a search made a version look lost. `tocsin_restore_older` failed on one folder that could not be listed.
A resume had no room, for what it had read of an unfinished flush.

**Cause.** The root took the highest layout that any node reported, even from an earlier order. A failed listing ended every search.
Unfinished flushes were read first, and kept.

**Fix.** A reported layout names its order. A failed listing ends only a search that does not know the newest version, and accepts no older
one. Unfinished flushes are not read, and void versions are dropped when a branch starts.

**Test.** `AFolderThatCannotBeListed...` and `AFlushWithoutItsRecord...` in `tests/store/server_test.cpp`, and
`ALayoutFromAnEarlierOrder...` in `tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** None.

**Left.** two-damaged-nodes-not-rebuilt.

Reproducers: pause-makes-version-look-lost, bad-folder-blocks-restore, unfinished-flush-blocks-resume
