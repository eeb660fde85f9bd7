# The offset of an inherited file did not go back, or came apart

**Showed.** With `mpiexec --protect ./model 3<input 4>result`, a rollback to the start skipped input and left a hole in the result. So did a restart, for the
input. Ranks that had moved to another host each had an offset of their own, and overwrote each other's records, or shared that of the new host's ranks. The
status was 0.

**Found by.** A tester of client programs.

**Cause.** Such an offset belongs to an open file description that the agent and all its ranks share. Only a restore set it, and only if the new agent had the
same file.

**Fix.** A rollback to the start sets the offsets back after the undo, and a restart opens the inputs again (`agent/children/inherited_files.hpp`). Restorers
that have moved share one description by way of their agent (`snapshot/family/restoring/inherited_files.hpp`).

The test of that fix found one more cause. To learn whether two descriptors are one, a save changed a status flag and looked for the change. Ranks that did
so at once, to the description that they had all inherited, misled each other, and a wrapper came back with an offset of its own. It now asks `kcmp`, and
where that is forbidden the ranks take turns (`snapshot/image/same_description.hpp`).

A tester of the fix found that it stalled a job whose hosts each ran `flock FILE mpiexec`: ranks that had moved waited for the lock of their own new agent, or
for each other's. Locks are now taken once the description is shared, and not at all if the agent's descriptor of that file holds one.

**Test.** `tests/jobs/protected_files/test_protect_inherited_files.py`. The last test there needs a race, which showed in the first run on the old code.

**Cost.** Two more messages between a restorer and its agent, for each such file after a move.

**Left.** [More was found](inherited-offsets-of-nodes-and-caller.md). An inherited file that is another on the new host ends the job, even if no rank would have read it: nothing tells. `--protect-ignore` cures that.

Reproducers: inherited-offset-survives-restart, moved-ranks-split-inherited-offset, moved-rank-waits-for-new-hosts-lock
