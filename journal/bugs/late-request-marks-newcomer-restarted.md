# A short split ended healthy nodes after a host had joined

**Showed.** The network split three ways for 9 s. Nodes exited after 6 s, "since the missing hosts have restarted", though none had.

**Found by.** The outside check of fae3756e (model-run).

**Cause.** A machine repeats its request to join. One that arrives after its admission comes from the address of a member, which was taken for proof that this member's host had restarted.
The simulator missed it, since there a machine's predecessor is fixed when it begins to ask.

**Fix.** A claim that the log has already admitted is ignored.

**Test.** `Admission.ALateRequestDoesNotMakeItsOwnSeatCountAsRestarted`.
