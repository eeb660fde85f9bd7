# A resume that misses an edit of an unreadable output

**Suspected.** [An output with no checksum](../bugs/unreadable-output-is-judged-by-time.md) is known by its ctime, which the job's own later changes hide. An edit that keeps the size and the time might then lose data.

**Run.** A job had a log of mode 0200 open, with `one` in it at the checkpoint, and then wrote `two`. The user edited either line in place and set the time back. The job was killed, and resumed.

| The job's next change | The edit came | Of the older line | Of the newer line |
|---|---|---|---|
| A write, `chmod` or `mv` | Before that | Status 0, and the edit is in place | Status 0, and the edit is kept and named |
| `mv` | After the crash | The same | The same |
| `chmod` | After the crash | Refused | Refused |

**Verdict.** The resume does miss the edit of the older line, but the file ends just as it would have with that edit and no fault. None of the ten runs lost a byte.
Nothing could show an edit between two writes either: the bytes cannot be read, and the next write replaces the ctime.

**Not tried.** A job that reads such a file back through a descriptor from before its `chmod`.
