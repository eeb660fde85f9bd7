# An upgrade step named `tocsin stop`, which does not exist

**Found by.** A model, testing as a user would.

**Showed.** The command failed, and the job ran on.

**Cause.** Nothing compared the documents with the program.

**Fix.** The step names `tocsin checkpoint --stop`.

**Cost.** None.

**Test.** `tests/jobs/tools/test_documented_commands.py` gives the program each command and flag that a document or a message names.
