# A rollback deleted a file that one node had copied and another removed

**Showed.** One rank copied the user's only file out of an ignored inbox, and a rank on another node emptied the inbox. After a kill the file was nowhere.

**Found by.** The outside check of de5113c4, on protected files (model-run).

**Cause.** [The search for a copy](rollback-deletes-file-from-inbox-on-other-disk.md) knew only the files of the node that removes.

**Fix.** If it finds none, that node logs the file's size and checksum. The undo then looks among the changed files of all nodes, and leaves those of that size out of the shares.

**Test.** `test_protect_inboxes.py`.

**Cost.** A job of several nodes reads each older ignored file of up to 256 MiB as it removes it.

**Left.** A larger file was still lost so, as was one whose copy had been changed since, or lay on a third file system. [Those are now kept](rollback-deletes-inbox-file-whose-copy-has-changed.md).

Reproducers: rollback-deletes-inbox-file-that-another-node-copied
