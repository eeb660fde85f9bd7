# Leaving and stopping by choice

The rule: whoever leaves by choice leaves in turn, and only while the newest version stays whole. A request that fails says so, and the job runs on.

**Turns are agreed.** Each host used to work out from the announcements that it had seen whether it was next. Those arrive in any order, spares
were not counted, and every host's patience began when it was asked. Now all hosts vote for the first demand that they know, and the least vote
wins. Nobody votes again until that host is evicted or has refused. The 30 s in which a checkpoint is awaited begin with the turn.

**A host leaves only when the committed layout [does without it](preemption.md).** So two crashes at the same moment are still survived.
Patience does not override this. After `--outage-timeout` more, the host refuses. With a disk in each host it also waits for a flush:
three drains would otherwise take the version there with them.

**A refusal lets the ranks go on.** A checkpoint keeps them parked only if every host knew why, so each host can resume its own when it hears of
a refusal, with no further agreement. A demand that dies with its host no longer parks the others either.

**Only SIGTERM counts towards a stop**, and [unless the folder is shared](preemption.md#stop-or-drain) only if it has reached every node. A job that gets it on every node ends even if it cannot be saved,
since its sender will kill it; `tocsin checkpoint --stop` and the time limit leave it running.

**A command hears its outcome from the job.** It used to poll the status, and took silence for success. It now gets a ticket, and asks what came of
it. An agent that a command has asked does not exit until that command has said goodbye, or has been silent for 10 s.
