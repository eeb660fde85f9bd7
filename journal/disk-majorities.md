# Majorities of disks

**The problem.** With a folder on each host, a disk that was left behind holds, byte for byte, what it would hold had the job ended there and the other disks been destroyed. A job that sees only that disk cannot tell the two apart.
The first rule was to resume if at most two disks were missing. On three hosts, one stale disk then passed version 10 off as the newest, after 20 had been confirmed on the other two.

**The rule.** A flush is resumed only from more than half of its parts. The next is confirmed only on disks that hold at least half of them. The two sets must meet, so a job that could resume sees the newer version.
Each node looks in its own folder after it has written, so a shared file system needs no special case: every node sees every part.

| Option | Outcome |
|---|---|
| A majority to resume, and nothing more | Four of five disks stay behind, the fifth confirms a newer version, and the four pass theirs off. The simulator finds it (`sim/checkpoints/planted_bugs.py`) |
| A majority on both sides, with ties going to the lowest seat | A job of two hosts whose first is drained could never save again |
| More than half to resume, half to confirm | Chosen. Two hosts can shrink to one, and four to two, between flushes |
| Counting the nodes that are left, instead of the parts that they see | Refuses a flush on a shared file system, where nothing is at risk |

**Cost.** On four hosts or fewer, a resume no longer survives the loss of two disks without the user's word; on two hosts it needs both. On more than six, it survives more losses than before.
A job that loses most of its hosts' disks between two flushes saves nothing more to disk until the user removes `written-*`.
Writing such a version without confirming it would keep that work for a forced resume. That was not built, since it also needs a rule for removing such versions.
