# A run with `--app FILE` could not be resumed after an upgrade

**Showed.** The run's own build refused the command: "the programs are in programs, so name no other".

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `run-with-app-file-is-not-handed-over`.

**Cause.** The hand-over passed on the words after the file's programs had been added to them.

**Fix.** It passes on the user's own words.

**Test.** `test_a_run_whose_programs_are_in_a_file_is_handed_over`.

**Cost.** None.
