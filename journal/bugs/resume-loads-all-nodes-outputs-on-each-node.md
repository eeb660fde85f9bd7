# At a resume, each node loaded and examined the outputs of all

**Found by** a model, testing as a user would.

**Showed.** With 1,500 outputs on each node, a node took 33 MiB at a resume of 1 node, and 148 MiB at one of 16. Every agent also connected to every other, to fetch its notes.

**Cause.** Another host may have a newer state of a file, and any host may be the next to open a changed one. So every host fetched all notes, and compared all outputs.

**Fix.** A host fetches and compares only its own. It [asks the others](../closed-outputs.md) about what does not match, and tells them what is still in doubt.

**Cost.** Two more agreements in a resume, and a few more if anything is asked. A rollback has none.

**Tests.** `tests/jobs/protected_runs/test_protect_old_outputs.py`, which has a generated one.
