# A call that failed to remove a file moved its ctime

**Showed.** With no fault, a protected program ran `rmdir` on everything in its folder, then picked its newest restart file by the ctime. It took the wrong one, and exited with 0.

**Found by.** A tester of [the fix for ctimes](restored-file-looks-newest-by-ctime.md).

**Cause.** The journal links a file before the call that is to remove it, and a link moves the ctime.

**Fix.** The tracer itself fails the calls that cannot succeed, as it does those on a missing name: `rmdir` of what is no folder, a rename of a folder onto that, and `RENAME_NOREPLACE` onto a name that is taken, which `mv` tries first.

**Test.** `test_a_call_that_cannot_remove_a_file_leaves_its_ctime`.

**Cost.** Where such a call also lacks permission, its error is now the other one.

**Left.** A removal that is refused only for lack of permission still moves the ctime. The tracer cannot foresee that: the process may have other rights

**Then.** [That is now foreseen too](forbidden-removal-moves-ctime.md).
than it has, and a file server has rules of its own. To link afterwards is too late, and a copy in the link's place would make each removal as slow as the file is large.

Reproducers: failed-removal-moves-ctime
