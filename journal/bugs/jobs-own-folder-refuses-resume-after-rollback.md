# After a rollback, the job's own folder refused the resume

**Showed.** A job listed `out`, made `out/step1`, lost a rank and was stopped. The resume said that somebody else had added the folder.

**Found by** a check of the fixes from outside (model-run).

**Cause.** A rollback leaves a new folder in place and hides it. When the job made it again, the folder was already there, so it was not noted as the job's.

**Fix.** A `mkdir` of a hidden folder counts as making it.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

Reproducers: `jobs-own-folder-refuses-resume-after-rollback`.
