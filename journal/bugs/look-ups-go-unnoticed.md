# An added input, a relinked folder and a lost node's input went unnoticed

**Symptom.** A resume gave the old case's answer with status 0, after the user had added an optional input, or had changed a link that the job had passed by `cd`.
And a rollback accepted an edited input if only the lost node had opened it since the checkpoint.

**Cause.** The tracer noted only opens that found a file, and kept the notes in memory until the next checkpoint.

**Fix.** `chdir` and `readlink` stop for the tracer too, and with `--checkpoint-dir` so do `stat` and `access`. It notes each path that is missing, and each link that leads to a folder. Notes of opens also go to the home journal at once.

Each of the three outcomes was that of some run without faults: one that was paused while the user made the change. They are refused because a user who changes the case expects the new case's answer.

| Question | Chosen | Rejected |
|---|---|---|
| Which looks count | `open`, `stat` and `access` | Opens alone, which cost nothing more. But `INQUIRE`, `test -f` and `os.path.exists` are how programs look for an optional file |
| How to tell an input from a `STOP` file | The job has repeated its look, or the file is empty | Waiting to see whether the resumed job looks again. That is known only at its end |
| Listings | Not compared | Comparing them. Python lists the working folder, where each submission adds a log |
| A lost node's notes | Sent without waiting | A sync for each. Losing the note is the same as losing the node just before the open. Judging by ctime alone would refuse a forecast whose boundary files arrive while it runs |

**Test.** `tests/jobs/protected_runs/test_protect_looked_up_inputs.py`.
