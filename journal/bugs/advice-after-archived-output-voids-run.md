# Advice to ignore a missing output made a saved run impossible to resume

**Showed.** An output was open at the checkpoint, and `gzip` took it away once the job had closed it. A rollback ended the job, and advised `--protect-ignore`.
That resume failed too, since rank 0 had to open the file again. After `gunzip` the plain command was refused, as the file could no longer go back.

**Found by.** A study of the work around a run (model-run).

**Cause.** Before its undo, a resume checks that each process finds its open files, and excuses one that the undo may bring back. That forecast counted the records of paths that were now ignored.
So the check passed, and the undo used those records up without applying them.

**Fix.** The forecast leaves out what the undo leaves out, so this resume is refused before anything changes. Where a file has gone, a message advises `--protect-ignore` only for a file that was closed at the checkpoint.

The forecast was also wrong the other way. It did not know that the undo brings back an open ignored file which the job itself has removed, and so refused a resume that would have worked.

**`tocsin rewind`** cannot know whether the older checkpoint will resume, since only the job's hosts can judge its files. It now adds one record and removes no other, and says which file to remove to take the rewind back.
That works until a job has begun its undo. If it cannot write the record, it puts back the mark of the clean stop.

**Test.** The last two of `tests/jobs/protected_runs/test_protect_refusals.py`, and `test_a_rewind_can_be_taken_back_if_the_older_checkpoint_does_not_resume` in `test_protect_rewinds.py`.

**Left.** A resume can still fail after its undo, as for lack of memory. The files are then as at the checkpoint, so the same command can be run again. A file that it was told to ignore has to stay ignored.

Reproducers: advice-after-archived-output-voids-run
