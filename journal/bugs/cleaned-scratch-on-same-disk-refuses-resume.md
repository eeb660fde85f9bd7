# A cleaned `$TMPDIR` beside the working folder refused a resume

**Showed.** A job of one host changed a carried scratch file after its checkpoint. The power failed, and the boot emptied `$TMPDIR`. The resume said that somebody had removed the file, or could not restore it, though the checkpoint had a copy.

**Found by.** An outside check, by plain use (model-run).

**Cause.** `$TMPDIR` was on the working folder's file system, so its undo records outlasted the cleaning, and the undo runs before carried files are made again. Only a journal on a disk of its own has a ledger that tells of a cleaning.

**Rule.** In a place that may be cleaned, a resume treats a file that has gone as if the job had not changed it since the checkpoint. The audit lets it pass, and the undo makes the folders that its other steps need.
The file is then made again if it is carried. Otherwise the job ends when it needs it. A file that the job has moved there, or that has a link elsewhere, is still refused, since its undo matters outside that place.

| Not built | Why |
|---|---|
| A ledger for the home journal | It costs a link for each scratch file, and knows nothing of `mv $TMPDIR/part result` |
| To ignore the place in the undo | That move could not go back, nor could the removal of a staged file if nothing was cleaned |
| To make the carried files before the undo | The audit wants them as the job left them, and a renamed folder would be in its own way |

**Test.** `test_a_resume_makes_cleaned_scratch_again_though_its_undo_records_are_left`, in `test_protect_own_views.py`. Nine of its eleven cases failed.
