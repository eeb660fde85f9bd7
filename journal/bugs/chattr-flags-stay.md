# The flags of chattr did not go back

**Showed.** A flag that the job had set or cleared stayed so after a rollback, and a folder that was made again had none. After a write, such a change could end
the job as somebody else's.

**Found by.** The review of b32fbab suspected it.

**Cause.** `FS_IOC_SETFLAGS` was not trapped.

**Fix.** It is, and the flags are recorded like an extended attribute.

**Test.** `test_the_flags_of_chattr_go_back` in `tests/snapshot/files/test_names.py`.

**Cost.** The removal of a folder takes four more system calls.

**Then.** A file that was replaced by a copy still lost its flags. The copy now gets them while it is empty: `test_a_copy_has_the_flags_of_the_file_that_it_replaces`. Reproducer: copy-loses-chattr-flags.

**Left.** Project ids, which `FS_IOC_FSSETXATTR` sets, do not go back.
