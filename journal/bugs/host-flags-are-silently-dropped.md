# Some flags for hosts and folders were dropped without a word

**Showed.** `-H a:2 -H b:2` ran only on `b`. A host with `slots=0` was used if a range had named it. With one program, `-gwdir case -wdir ocean` ran in `./ocean`. And `max_slots` refused a job that fitted. The reproducer is `host-flags-are-silently-dropped`.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run).

**Cause.** Each flag or line took the place of the one before, or was skipped alone.

**Fix.** Lists and files add up, and a list beside a file chooses among its hosts. `slots=0` holds wherever it stands. `-wdir` is relative to `-gwdir`. What exceeds a host's `max_slots` goes to the others.

**Test.** `Layout.NoFlagForHostsOrFoldersIsDropped`.

**Cost.** A command that overrode one `--hosts` by another now gets both, except with `--node-index`.
