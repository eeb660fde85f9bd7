# One check for every move of ranks

**Problem.** Ranks moved for four reasons, and each had its own checks. A drain had two rounds of votes inside its checkpoint, in which any objection refused it.
A drain that got no checkpoint asked only its own tracer, and took silence for consent. A hand-over to a newcomer checked files, but not the images. An exclusion checked nothing.
Four bugs came from the gaps: [a spare without an input](bugs/spare-without-input-blocks-drains.md), [an exclusion without room](bugs/exclusion-moves-ranks-where-they-do-not-fit.md),
[a newcomer without the folder](bugs/join-without-the-shared-folder-ends-job.md) and [the last host's folder](bugs/last-host-takes-its-own-folder-for-shared.md).

| Option | Verdict |
|---|---|
| More rounds of votes inside the checkpoint | Not built. A newcomer has no vote, and an exclusion has no checkpoint, so each would have needed a second path |
| Each host states its room in its vote on the plan | Not built. A drained host has left by then, and cannot keep its ranks. And whether a host has the files depends on whose ranks come |
| An exclusion as a hand-over, after the next checkpoint | Not built. A sick host may kill its ranks before every checkpoint |
| The host that wants to give up its ranks asks all others | Chosen. It needs only a confirmed version, so it serves while the ranks are parked, run or are gone |

The asker (`agent/protect/departure_check.hpp`) predicts the heirs with the function that makes the plan. The plan learns from the votes which hosts to pass over.
A drained host has no vote by then, so each host that has objected says so itself.

The heirs now check that they can reach the leaver's outputs, from the checkpoint's list, by the very test that the restore makes. So the leaver's own disk may hang, and no check takes silence for consent.

A loss leaves no choice, and nobody to ask. There the restore is the check: a host that fails it is excluded, and another is tried.

The trial of the room used to come before the checkpoint was published. It now follows the flush, for the same reason: nothing else is writing to the disk that it may fill.
