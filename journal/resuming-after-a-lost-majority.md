# Resuming after a lost majority

**The problem.** Three racks of four lost power and came back. `--readmit` logged in to each host, whose nodes asked a job without a majority to let them in. After five minutes the survivors gave up, and `mpiexec` exited, with the checkpoint on disk and every host up.

## When the survivors give up

To exit is always safe, and only costs what waiting might have saved. So each node decides alone, with no ballot.

| Evidence that a member is gone for good | Outcome |
|---|---|
| Its kernel refuses connections | A firewall can forge that for every node at once, and the whole job would exit |
| The launcher has lost its login | Nodes outlive their launcher |
| **A claim to join, from its address** | Chosen. It has the key and a fresh ticket, and the newcomer holds the old node's port |

A node gives up if the members without such a claim are no majority. Under `--readmit` it gives up sooner, once the restarted hosts and the members in reach are one: with two racks of three back, the third might never return.

## When the launcher starts a new job

The launcher does not follow the views, so it cannot count the members. It goes by the hosts that ask to join: one that no node answers for about 5 s exits, and says so.
The job counts as gone when more than half of the hosts have said that, and no other host that answers its heartbeats is still running. It also does when no login is left.

That is a guess, and safety does not rest on it. The folder's locks refuse a second job. With a folder on each host, a lock is seen only by its own host, and no count of hosts is enough:
eleven of twenty may go on behind a cut, lose five to a reboot, and go on as six, while the launcher sees fourteen. So every host on which the job may be running must then take part. Two hosts that see the same lock file show that the folder is shared.

| Option for the new job | Outcome |
|---|---|
| Run `mpiexec` again with `exec` | The standard input that has been read would be lost |
| Let the survivors admit the newcomers without a majority | That is a second job |
| **A new set of proxies, fed from the launcher's log of the input** | Chosen |

## Hosts that had notice

They stayed out for good, so a spot pool only ever shrank. To let them in at once would undo the hand-over. They are now probed until they fail to answer, and count as lost from then on.
The probes first followed the pauses of a host that keeps failing. One that had notice soon after it had joined then went down and came up between two of them, and stayed out.

## Finding a host that has rebooted

Its old ssh connection ends only when a resent segment is answered with a reset, and after a long outage TCP resends every two minutes. To end a silent connection at a timeout would cost the output of a host that was only cut off.
So the launcher logs in a second time, and ends the first connection if the host has no proxy of this job.

`tocsin-sim sweep lost-majority` checks both sides of the rule for giving up. 400 seeds pass.

## What the launcher did not hear

A launcher that has lost its logins cannot tell a lost majority from a job that runs on. It then resumed runs that had been stopped, and missed output that had gone down with all the hosts.
So the hosts note both in their folders (`launch/remote/unheard.hpp`): that the job has ended for another cause than the machines, before they let go of the folder, and that output is unsent, before the checkpoint is confirmed.
A run that no host has a record of any more is refused, since it would begin again over its own results.

## What is left

- With a folder on each host, one that was lost with the majority and never returns keeps the run waiting. The message names it, and the user can run the command on the others.
- After a resume by hand, nothing says that the last job's launcher had missed output.
- Hosts that were started one by one have nobody to start them again.
