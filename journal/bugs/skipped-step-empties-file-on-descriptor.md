# A skipped step left its `3>table` empty

**Found by.** A model, testing as a user would.

**Showed.** The shell emptied the file, and the step was skipped with status 0.

**Cause.** Only descriptors 1 and 2 were printed again.

**Fix.** What a run has written on descriptors 3 to 19 is copied when it ends or stops, and given back like its other output. See [the design](../script-of-steps.md).

**Cost.** A copy of that in the checkpoint folder.

**Test.** `test_a_script_of_steps_leaves_what_the_plain_script_does`.
