# The second program was dropped if the first ended with a switch

**Showed.** `mpiexec -c 1 ./ocean --restart : -c 2 ./air` ran only the ocean, with status 0. So did an `--app` file with those two lines.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `program-after-flag-is-dropped`.

**Cause.** A colon after an option counted as its value, unless one of eight spellings of our flags followed. A file's lines were joined with colons, and then split by the same guess.

**Fix.** What follows such a colon is read with the real table of flags. It is a program if it places ranks or can be run. The launcher decides that once, and sends its hosts a separator that no command line can hold. A file's lines get that separator at once.

**Test.** `Options.AProgramMayFollowOneThatEndsWithASwitch`.

**Cost.** `./model --separator : -c 5 input` is now refused, as the same with `-n 5` always was. `sh -c` passes it on.
