# A spare that lacked room for a moment ended a job with one copy

**The problem.** If too few nodes had room for a version's parity while the ranks had lent their memory, the job ended. With two copies it only waited.

**The cause.** The ranks cannot simply resume, since the version may still be committed if the refusing node is evicted, and it then needs their memory as it is.

**The rule.** A refused loan is settled like a lost one, by a rollback. With a shared folder, the next checkpoint goes there. Without one, eight failures in a row end the job, and so does a refusal of its very first checkpoint.

**What is left.** Each try costs a rollback.
