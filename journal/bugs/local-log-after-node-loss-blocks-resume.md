# A job with a log on one host's own disk cannot resume after the loss of another host

**Showed.** LAMMPS had its log open on the first host. The second was lost, and the job went on and was saved. The same command was then refused, saying that the log had gone. Nothing was destroyed.

**Found by.** An independent tester of jobs over ssh.

**Cause.** The first host had taken over the lost ranks, and saved one list of outputs for both of its logical nodes. Every host that resumed any of them looked for all of those files.

**Fix.** Each output's state names the logical nodes whose processes have changed it, have opened it for writing, or had it open at a cut. A host answers only for the outputs of the nodes that it runs.

**Test.** `tests/jobs/protected_runs/test_protect_own_outputs.py`.

**Cost.** A few bytes for each output in a checkpoint, whose format has changed.

**Left.** A rank that has written to the own disk of the host that took it over cannot go home without that file, and is refused as before. A file that a spawned process wrote before it ended counts as that of all its host's nodes.

Reproducers: `local-log-after-node-loss-blocks-resume`.
