# Damage to a length in an undo log passed for its end

**Showed.** With the first 512 bytes of a log zeroed, a resumed job undid nothing, wrote every record twice, and exited with 0.

**Cause.** A frame with an impossible length ended the reading.

**Fix.** Each frame holds its own offset. After the first bad one the reader searches every byte for more, and reports damage if one of them shows that the bad
one had been committed.

**Test.** `UndoLog.DamageToAnyByteOfACommittedHeaderIsAnError`.

**Cost.** Format: eight more bytes for each record.

**Left.** Damage to a log's last commit, with nothing whole after it, looks like a torn write.
See `wiped-end-of-undo-log-is-not-noticed`.

Reproducers: damaged-undo-log-is-not-noticed
