# A job that nobody had disturbed left a kept folder

**Showed.** Two nodes rewrote a small file in turn, each time with the same first line. A rollback kept the job's own bytes as somebody else's. 0.3.0 kept nothing.

**Found by.** A check of the fixes from outside (model-run).

**Cause.** An earlier state of the file was matched against later writes too. A later, shorter piece matched, and taking it back put zeros into the older piece, which then did not.

**Fix.** A block that is not fully proven is matched once more, without zeros for the pieces that displaced nothing. The later writes cannot simply be left out: a save has the journal's clock, and a write only its node's.

**Test.** `test_nothing_is_kept_if_a_write_repeats_the_start_of_an_earlier_one`.

**Cost.** One more pass over the pieces of such a block.

Reproducers: undisturbed-job-leaves-kept-folder
