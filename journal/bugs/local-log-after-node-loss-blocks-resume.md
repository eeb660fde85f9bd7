# A job with a log on one host's own disk cannot resume after the loss of another host

**Showed.** LAMMPS had its log open on the first host. The second was lost, and the job went on and was saved. The same command was then refused, saying that the log had gone. Nothing was destroyed.

**Found by.** An independent tester of jobs over ssh.

**Cause.** By reading: the first host had taken over the lost ranks, and saved one list of outputs for both of its logical nodes. `FileRollback::expect` gives that list to every host that runs any of them.

**Fix.** None was tried; it was found too late. The list would have to say whose each output is.

**Test.** [`local-log-after-node-loss-blocks-resume`](../../tests/known_bugs/undo/local-log-after-node-loss-blocks-resume), which is expected to fail.

**Cost.** None.

Reproducers: the test.
