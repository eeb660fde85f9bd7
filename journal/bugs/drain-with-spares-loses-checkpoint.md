# Nodes that were asked to leave left together

**Showed.** Three nodes that were drained or signalled at once took the confirmed checkpoint with them, if spares were among them or a
checkpoint took 30 s.

**Found by.** The review of b32fbab.

**Cause.** Spares took no turn, every host's patience began when it was asked, and nobody looked at the checkpoint's redundancy.

**Fix.** The hosts agree on each turn. Patience begins with it, and a host leaves only once what the last one held has been rebuilt. See
[the design](../departures.md).

**Test.** `test_spares_take_turns_too`, `test_sigterm_to_a_minority...` and `test_nodes_that_get_no_checkpoint...` in
`tests/jobs/protected_jobs/test_protect_departures.py`.

**Cost.** Each departure takes at least half a second, a spare's takes a checkpoint, and with a folder each waits for a flush. While no
checkpoint is possible, each takes 30 s. One more series of agreements.

**Then.** Nobody checked that the nodes that stay have room for the leaver's share. That has [its own page](drain-without-room-ends-job.md).

Reproducers: drain-with-spares-loses-checkpoint, sigterm-to-spares-loses-checkpoint, slow-drains-leave-together, queued-drains-time-out-together
