# Another user could take or swap the undo folder

**Showed.** Another user made `.tocsin-undo-JOB` first, or renamed it and left a link. The job emptied its owner's home, gave away private files, or
ended. A user's own `undo` in the `--checkpoint-dir` was emptied too.

**Found by.** The review of b32fbab.

**Cause.** The name followed from the job's id, which is public. The folder was checked once and then used by path, the check trusted a file that the
other user could have made, and the job's end removed whatever had the name.

**Fix.** `JournalFolder` opens the folder without following a link, and takes it only if it is this user's, closed to others, and empty or the journal that was made under that name.
All later work goes through that descriptor, and only a journal's own entries are removed. The name ends in a keyed hash of the parent folder, and a
name that is taken is passed over. The journal stays in the highest folder that can be written, even if others can rename there: a lower one may be a
folder that the job is about to remove.

**Test.** `tests/snapshot/files/test_journal_folders.py`.

**Cost.** One descriptor for each journal, and a lookup in `/proc` for each record. The hidden folder's name is longer.

Reproducers: undo-folder-swap-wipes-home, undo-folder-of-another-user-adopted, undo-name-taken-in-tmp
