# A rollback kept the job's own bytes of a file from an ignored folder

**Showed.** The job drafted a file in an ignored folder, renamed it to a watched path, and then overwrote it or moved it away again. After a rollback the draft stayed in `tocsin-kept-*`, as bytes that "may be somebody else's". No file was wrong. 2543c105 has this too.

**Found by.** `tests/history/run_generated.py`, with the seeds 77002, 77015, 77021 and 77023, and 78005 with `--racing`.

**Cause.** The node saves such bytes before it overwrites them, and the undo asks whose they were. For a node's first save it accepted none of that node's own hashes, since the job may have read an edit and written it back.
But the node that brings a file in hashes all of it at that moment. The first guess, that the holding of earlier results was to blame, was right for only one seed of six.

**Fix.** Those first hashes count for a first save, and still no later ones (`Authorship::find_overwritten`). An edit between the arrival and the save does not match them, and is kept.
The node also keeps them in its log when it folds the hashes of later writes.

**Test.** `test_the_jobs_own_bytes_from_there_are_not_kept_once_it_has_overwritten_them`. The next test covers the fold.

**Cost.** The hashes that such a file has before its first fold stay in the log until the next checkpoint. No format has changed.
