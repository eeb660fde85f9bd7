# A link made after the checkpoint got an output taken for a stranger's

**Showed.** One node missed `restart`, and another wrote it. After the checkpoint the job put a link in its place. The resume told the user to remove the output.

**Found by** a check of the fixes from outside (model-run).

**Cause.** Whether a missed path leads to an entry of the job's was asked only before the undo, when it still led to the link's target.

**Fix.** It is asked at each comparison, so after the undo too.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

Reproducers: `jobs-later-link-refuses-resume-after-crash`.
