# A host that fell silent in a rename ended the job

**Showed.** Each rank replaced its file of state in every step. One long pause of a host ended the job with "a node was lost in the midst of changing".

**Found by.** The outside check of 3982b716, on protected files (model-run). The documents had listed it as a limit.

**Cause.** Nothing could stop a call by path that had passed its look at the fence.

**Fix.** On a local disk the undo kills the silent node. On a file server the tracer creates, truncates, renames and removes files by steps that the undo cuts off, and a copy takes all names of a linked file. [The design](../harmless-calls.md#the-programs-calls) lists the calls that are left.

**Test.** `test_silent_callers.py` holds a node before each step, lets the job go on, and then releases it. The history checkers no longer accept that end.

**Cost.** With several hosts on a file server: up to four more calls for a new file, and one for a rename or a removal. To remove or replace a file also takes a search of /proc.

Reproducers: silent-node-in-rename-ends-job
