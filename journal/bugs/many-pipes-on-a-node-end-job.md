# A checkpoint ended the job once a user had many pipes on the node

**Showed.** Beyond `fs.pipe-user-pages-soft`, a rank with over 8 KiB unread in a pipe "cannot copy a pipe".

**Found by.** A model, testing as a user would.

**Cause.** The save copied the bytes into a new pipe, which the kernel would not let grow. A restore had the same need, and the ranks that came first used the allowance up with their empty pipes.

**Fix.** If the copy is short, the save reads the bytes from the pipe itself and writes them back, packets as packets. While the allowance is spent, an image describes empty pipes as small,
and the process lets them grow again just before it goes on. By then all of the node's pipes have their bytes.

**Test.** `test_pipes_come_back_though_the_user_has_too_many_for_any_to_grow`, and the one after it.

**Cost.** A save makes and closes a pipe for each empty one. After a rollback in that state, a few empty pipes that had 64 KiB may stay at 8 KiB, as before.

**Left.** If the user's other jobs hold the whole allowance, a restore cannot make a large pipe, and says which setting to raise.
