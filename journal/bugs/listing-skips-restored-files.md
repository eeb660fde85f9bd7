# A listing that spanned a rollback skipped entries

**Showed.** A rank that removed each input as `readdir` gave it used half of them after a rollback, on tmpfs and XFS, with status 0.

**Found by.** The review of b32fbab.

**Cause.** The folder was opened again at its old position. The undo had put the removed entries back at other places.

**Fix.** A save reads the rest of each listing into the process's memory, and after a restore `getdents64` is answered from there, until the
descriptor is rewound or closed (`old_listings.hpp`).
An attack got past that with `seekdir`, a duplicate of the descriptor, and the older `getdents`. The whole listing is now kept too, the mark is on the
open file and not its number, and both calls are answered.

**Test.** `tests/snapshot/image/open_files_test.cpp`.

**Cost.** Each checkpoint reads every folder that is being listed, while the ranks are parked.

Reproducers: listing-skips-restored-files
