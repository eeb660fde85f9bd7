# A file server whose clock was ahead hid a removed input

**Showed.** A file from just before the checkpoint counted as newer than it, so a rollback did not miss it.

**Found by.** A model, testing as a user would.

**Cause.** The server's times were compared with the host's clock.

**Fix.** The tracer touches a file of its own on that server, at most once between two checkpoints, to learn how far the clocks differ. Where it cannot, a recent file is watched, and causes no refusal.

**Test.** `test_a_file_servers_times_are_compared_with_its_own_clock`.
