# A skipped step's output undid a later step's edit

**Found by.** A model, testing as a user would.

**Showed.** One step printed `>input`, and the next edited it. After a requeue the solver ran the unedited case.

**Cause.** No step knew which files it had changed.

**Fix.** A step watches the files that earlier steps have printed to, keeps a copy of each that it changes, and puts that back over what it had found. Anything else there is refused by name. See [the design](../script-of-steps.md).

**Cost.** A checksum of each such file, and a copy of those that change.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`.
