# Open files came back under other inode numbers

**Showed.** After a rollback `nc_create` refused a new file as open already, SQLite refused to write to its database, and `INQUIRE` took a new file
for a scratch unit.

**Found by.** The review of b32fbab.

**Cause.** An undo replaces a lost node's files by copies, and an unlinked file is made anew. Libraries remember the old device and inode numbers,
which the file system then gives to other files.

**Fix.** A save notes the numbers by which the program knows each open file. If any differs after a restore, `stat` and its kin are diverted like
`getpid`, and give the old numbers (`old_inodes.hpp`). A file that has since got one of them goes by another, so the mapping stays one to one, through
any number of restores.

**Test.** `tests/snapshot/image/open_files_test.cpp`.

**Cost.** Nothing until a restore changes a number, as a move to another host usually does on a networked file system. From then on each `stat` of
that process and its children stops for the tracer.

Reproducers: netcdf-fails-after-node-loss, sqlite-fails-after-node-loss, fortran-scratch-file-is-mistaken
