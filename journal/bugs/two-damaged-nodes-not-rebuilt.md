# A version that could be restored was not

**Showed.** Two nodes with damaged memory, or a pause of 2.5 s during a search, made a version look lost. `tocsin_restore_older` failed on
one folder that could not be listed. A resume had no room, for what it had read of an unfinished flush.

**Found by.** The review of b32fbab.

**Cause.** A rebuild that a damaged node broke off kept the bytes that had come from it. The root took the highest layout that any node
reported, even from an earlier order. A failed listing ended every search. Unfinished flushes were read first, and kept.

**Fix.** Such a rebuild begins again if its checksum fails. A reported layout names its order. A failed listing ends only a search that does
not know the newest version, and accepts no older one. Unfinished flushes are not read, and void versions are dropped when a branch starts.
Also, a rollback whose version may be incomplete now asks the root even without a folder, and all nodes hear of a shard beyond repair, so
they agree on where to go back to.

**Test.** `TwoDamagedShards...`, `ADamagedShardBeyondRepair...`, `AFolderThatCannotBeListed...` and `AFlushWithoutItsRecord...` in
`tests/store/server_test.cpp`, and `ALayoutFromAnEarlierOrder...` in `tests/protocol/checkpoints/commit_test.cpp`.

**Cost.** The servers' messages change.

Reproducers: two-damaged-nodes-not-rebuilt, pause-makes-version-look-lost, bad-folder-blocks-restore, unfinished-flush-blocks-resume
