# Damage to a length in an undo log passed for its end

**Showed.** With the first 512 bytes of a log zeroed, a resumed job undid nothing, wrote every record twice, and exited with 0.

**Found by.** The review of b32fbab.

**Cause.** A frame with an impossible length ended the reading.

**Fix.** Each frame holds its own offset. After the first bad one the reader searches every byte for more, and reports damage if one of them shows that the bad
one had been committed.

**Test.** `UndoLog.DamageToAnyByteOfACommittedHeaderIsAnError`.

**Cost.** Format: eight more bytes for each record.

**Then.** A log that had lost its end, or had gone, still looked like a torn write. After each synced commit a second file now notes the log's size. It is not
waited for, so after a loss of power it may lag by the last commit. Test: `test_a_log_whose_synced_end_is_lost_is_named`. It costs a small write for each
synced commit, and `size.*` in a journal.

Reproducers: damaged-undo-log-is-not-noticed, wiped-end-of-undo-log-is-not-noticed
