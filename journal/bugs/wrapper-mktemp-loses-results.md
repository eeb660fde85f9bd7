# A wrapper chose other names after a rollback

**Showed** Names from `mktemp`, `$$` or a counter differed after a rollback, so results were lost or split. A step in the background ran twice.

**Found by.** The review of b32fbab.

**Cause** The script ran again, and kept that run's variables and children.

**Fix** The wrapper is [saved with its rank](../wrappers.md), and no longer runs again. It keeps its own pid and those of its children (`snapshot/image/old_pids.hpp`).

**Test** `test_a_script_keeps_its_variables_its_folder_and_its_files`, `test_a_step_in_the_background_runs_once` and `test_a_script_can_signal_and_wait_for_what_it_started_before` in `tests/jobs/protected_processes/test_protect_wrappers.py`.

**Cost** That of [saving wrappers](failed-rollback-destroys-outputs.md).

What `/proc` lists is [mended too](old-pid-names-another-process.md).

Reproducers: wrapper-mktemp-loses-results, wrapper-variables-give-wrong-files, wrapper-background-step-runs-twice
