# A rollback deleted a file that the job had moved in from another disk

**Showed.** The job ran `mv` on the user's only copy of a file, in an ignored inbox on another file system. After a kill it was nowhere, with status 0.

**Found by.** The outside check of e21f217d, on protected files (model-run).

**Cause.** Between file systems a move is a copy and a removal. The copy was undone, and the removal at the ignored path was not.

**Fix.** Before the job removes an ignored file, the tracer looks for its bytes among the files that this node has changed since the checkpoint (`copies.hpp`).
If one has them, it logs `MovedByCopy`, and from then on saves that file's old bytes as if it were not new. The undo makes the source again from it (`returns.hpp`).
If the name is taken, or lies on another host's own disk, the bytes go to the kept folder. The job's own new file is dropped, as after a rename.
A link, a folder or an empty file is matched by its name and time, since any empty file would pass for the copy of a flag.

A hidden link to every removed ignored file was rejected. It needs a journal on each ignored disk, maybe inside a folder that the job removes, and it keeps the space of scratch files, which is why people ignore them.
A second copy in the journal would double the room that `mv $TMPDIR/result .` needs.

**Test.** `test_moves_between_disks.py`.

**Cost.** Such a removal reads the file, and once each of the node's changed files of that size. There is one new kind of record.

**Left.** A file that the job has only consumed stays removed, as `--protect-ignore` says. So does an entry without bytes whose copy has another name or time.

Reproducers: rollback-deletes-file-from-inbox-on-other-disk
