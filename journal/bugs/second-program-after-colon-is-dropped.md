# A second program after `:` was dropped

**Showed** `mpiexec -n 1 ./ocean : -wdir . -n 2 ./waves` ran `./ocean` alone, with the rest as its arguments, and exited with 0.

**Found by.** A tester of the operator's tools.

**Cause** A second program is not supported, and was refused only if `-n` came straight after the first colon.

**Fix** It is refused after any colon, if that is followed by `-n`, `-wdir` or `-host`, or by other flags and then a count of ranks.

**Test** The mistakes in `tests/launch/options_test.cpp`, and `AColonMayBeAnArgument` there.

**Cost** A program whose own arguments look like that needs a wrapper.

**Left** `./ocean : ./waves`, with no count, cannot be told from plain arguments, and is passed on.

Reproducers: second-program-after-colon-is-dropped
