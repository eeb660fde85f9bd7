# `gzip` refused a file whose other name was outside the working folder

**Showed.** With no fault, `mv new restart; gzip ../archive/restart` left the file uncompressed, if those had been two names of one file.

**Found by.** It was left by [the first fix](kept-link-makes-gzip-refuse.md).

**Cause.** The journal keeps a removed file by a link, unless it finds another name nearby.

**Fix.** A process that opens a file with such a link is given one more seccomp filter, and `stat` then shows it the count without the journal's links (`snapshot/tracer/link_counts.hpp`).
A wider search for the other name would have walked through other people's folders at each removal, and then copied the file.

**Test.** `tests/jobs/protected_files/test_protect_link_counts.py`.

**Cost.** Each `open` takes the tracer one more look at the file. That of a file with hard links and a recent ctime lists the journals. A process that has opened such a file stops at each `stat` from then on, and so do its children.

**Left.** The link is still counted by a process that has not opened the file, as `stat` and `find -links` do not, by one that has been restored, and outside the job ([test](../../tests/known_bugs/undo/kept-link-is-counted-by-stat)).

Reproducers: distant-link-makes-gzip-refuse
