# A rollback put a worker's own pipe into its rank's epoll set

**Showed.** A worker had closed a member of an inherited set, and used its number again. After a rollback the rank got the events of the worker's pipe. The reproducer is `rollback-changes-members-of-epoll-set`.

**Found by.** The outside check of 3982b716, on processes (model-run).

**Cause.** A member was saved by its number alone.

**Fix.** The save finds the descriptor that has the member's open file, by `kcmp`, or else by its inode. The restore adds that file, under the member's old number.

**Test.** `test_an_epoll_set_keeps_its_members_whatever_has_their_numbers_now` in `tests/jobs/protected_processes/test_protect_workers.py`.

**Cost.** One call for each member, at each checkpoint.

**Left.** A spent `EPOLLONESHOT` member can fire once more, at a hang-up.
