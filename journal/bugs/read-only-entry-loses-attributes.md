# A read-only entry came back without its extended attributes

**Showed.** A rollback made a removed read-only folder anew, and its `user.` attributes were missing. So were those of a file that had been removed while it was open.

**Found by.** The generated file jobs, on de5113c4, with seed 28074.

**Cause.** The undo sets the mode first, and such an attribute needs leave to write. The refusal was taken for a sign that the job's own call had been refused too.

**Fix.** The undo gives the owner that leave for the moment.

**Test.** `test_an_undo_is_not_refused_the_attributes_of_a_read_only_entry` in `test_refused_calls.py`.

**Cost.** None.

Reproducers: read-only-entry-loses-attributes
