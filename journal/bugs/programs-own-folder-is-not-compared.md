# A resume missed that a program's `-wdir` led to another case

**Showed.** With several programs and `-wdir current`, the link was repointed after a stop. The resume finished the old case, with status 0.

**Found by.** The outside check of 3982b716, on the operator's tools (model-run). Its reproducer is `programs-own-folder-is-not-compared`.

**Cause.** Only the job's folder was compared by where it leads. A program's was compared as it was typed.

**Fix.** Each program's folder leaves a mark of where it leads. Ranks are also started in the resolved folder, so a restart cannot enter another case.

**Test.** `test_a_programs_own_folder_has_to_lead_to_the_same_case`.

**Cost.** None.
