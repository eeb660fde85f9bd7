# A second case was called finished if its wrapper changed folder

**Showed.** Behind `cd bin && exec ./model`, or `$HOME/bin/model`, a case that differed in a variable exited with 0 and never ran. A tester of recent fixes found it.

**Cause.** A script's words were tried as programs only from the working folder, the script's folder and `PATH`.

**Fix.** A leading variable is expanded, and a word with a slash is also tried from up to 16 folders that the script names.

**Then.** A tester found that such a guess, once passed over, hid the same file where the script named it outright, as after `cp prepare.sh $OUT/prepare.sh`. It is now read all the same.

**Test.** `test_a_wrapper_may_find_its_program_in_another_folder`.

**Cost.** More lookups at a start with `--checkpoint-dir`.

**Later.** [A record of what the job has run](case-behind-module-load-is-called-finished.md) has replaced the search in folders.

Reproducers: case-behind-cd-is-called-finished, copied-script-is-not-read
