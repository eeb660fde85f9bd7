# `gzip` refused a file whose other name was outside the working folder

**Showed.** With no fault, `mv new restart; gzip ../archive/restart` left the file uncompressed, if those had been two names of one file.

**Found by.** It was left by [the first fix](kept-link-makes-gzip-refuse.md).

**Cause.** The journal keeps a removed file by a link, unless it finds another name nearby.

**Fix.** A process that opens a file with such a link is given one more seccomp filter, and `stat` then shows it the count without the journal's links.
A wider search for the other name would have walked through other people's folders at each removal, and then copied the file.

**Test.** `tests/jobs/protected_files/test_protect_other_names.py`.

**Cost.** Each `open` takes the tracer one more look at the file. That of a file with hard links and a recent ctime lists the journals. A process that has opened such a file stops at each `stat` from then on, and so do its children.

**Then.** The link was still counted by a process that had not opened the file, such as `find -links`, by a restored one, and outside the job. So the filter has gone, and a file with several names is always copied.
The search for its other name is left to the undo, which makes one for all such files (`snapshot/files/undo/distant_names.hpp`). To link it back through a descriptor that the tracer holds was rejected:
another node may do the undo, and the descriptor is lost with its node. The cost is that copy, which a file system with shared blocks or copies on the server makes cheap, and others do not.

Reproducers: distant-link-makes-gzip-refuse
