# A healthy rank crashed in libfabric as it forgot a dead peer

**Showed.** SIGSEGV inside `fi_av_remove` just after a peer's death, in 9 jobs over 16,000 faults on libfabric 1.17's `tcp` provider. `verbs` shares that code.

**Found by.** The history checker. The outside check of 3982b716 saw that the first cure was unproven, and spared only a first connection (model-run).

**Cause.** The removal closes the peer's connection, and does not expect one that has no endpoint. A connection is left so if it fails at once, or if both sides dial together and the winner then dies.

**Fix.** Only a refused operation begins a connection. So a peer stays in the provider's table whenever the *last* operation for it was refused.

**Test.** `AddressTable.APeerIsForgottenSafelyAfterItsSecondConnectionHasFailed`, on the real library. It crashed 3 times of 3 before the fix.

**Cost.** The provider keeps an address for more of the dead peers, until the endpoint is closed.
