# `./table --separator : date` was refused

**Showed.** "program 2 needs -n".

**Found by.** A check of the fixes of 382768bc from outside (model-run). Its reproducer is `colon-value-starts-another-program`.

**Cause.** [A fix](program-after-flag-is-dropped.md) took any command in `PATH` for a second program.

**Fix.** Only a job with hosts or an allocation can have a program without a count. In any other, such a word stays an argument.

**Test.** `Options.AColonMayBeAnArgument`.

**Cost.** None.
