# One busy port kept a run from going on after a lost majority

**Showed.** Under `--readmit` and `--port`, four of five hosts were ready, and `mpiexec` printed "port is in use" until it gave up.

**Found by.** The outside check of fae3756e (model-run).

**Cause.** A host that answered the roll call took part in the next start, and any refusal fails a start.

**Fix.** The answer says whether the host has its ports. One that lacks them counts as absent, so it is waited for if the last job may be running there, and otherwise joins later.
To leave out every host that refuses would be simpler, but a refusal may be for a lock that only this host can see.

**Left.** In one random job a host was not tried again for 225 s after such a start. It did not happen again, and its cause is unknown.

**Test.** `test_a_host_whose_port_is_taken_joins_later_too`, in `tests/jobs/launching/test_protect_comebacks.py`.
