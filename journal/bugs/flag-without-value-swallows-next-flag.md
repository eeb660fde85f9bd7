# A flag with no value took the next flag for it

**Found by.** A model, testing as a user would.

**Showed.** With `$LOGS` not set, `--output-dir $LOGS --protect` ran unprotected.

**Cause.** The next word was the value, whatever it was.

**Fix.** A separate first value that is the name of a flag is refused.

**Cost.** Such a value has to be given with `=`.

**Test.** `Options.EachMistakeIsNamed`.
