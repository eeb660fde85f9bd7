# A resume missed an edited input whose hard link the job had renamed

**Showed.** A job ran `cp -al inputs stage.tmp; mv stage.tmp stage`. After `sed -i` on an input, the resume gave the old answer.

**Found by** a check of the fixes from outside (model-run).

**Cause.** The note of a link's first name did not follow a rename, or a link of the link.

**Fix.** It follows both.

**Left.** The note is one host's, so it does not follow another host's rename.

**Test.** `tests/jobs/protected_runs/test_protect_whose_inputs.py`.

Reproducers: `renamed-hard-link-hides-edited-input`.
