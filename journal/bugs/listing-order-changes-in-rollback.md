# A rollback changes the order of a folder's entries

**Open** ([test](../../tests/known_bugs/undo/listing-order-changes-in-rollback)).

**Showed.** Two ranks took `os.listdir(folder)[rank::2]` on tmpfs, one before a checkpoint and one after. The files were removed later, and a rollback brought them back. Some were then counted twice, and the job exited with 0.

**Found by.** A check of the promises.

**Cause.** tmpfs lists entries by age, and a name that an undo makes again is the youngest. POSIX promises no order, but a folder that nobody touches keeps one.

**Tried.** The tracer sorted what each `getdents64` returned. That cured 8 files, but not 3,000, which take several calls. And with no fault, `seekdir` then gave some entries twice and others never, which is a worse bug. It was undone.

**Not tried.** No call chooses an entry's place, so an undo could restore the order only by renaming files that the job never touched. What remains is for the tracer to serve whole listings, with positions of its own.

**Cost.** None, since the attempt was undone.

Reproducers: listing-order-changes-in-rollback
