# A corrupt header crashed a rank inside libfabric

**Showed.** On the `tcp` provider, two changed bytes near the start of a packet killed a rank with `SIGSEGV`.
The review of version 0.1 found it.

**Cause.** libfabric 1.17 follows a null pointer inside `fi_cq_read` when the flags of its own header are wrong. It parses that header before we see a byte, so no checksum of ours can guard it.

**Fix.** We cannot mend the provider, so we do not give it data. With a provider that only emulates a fabric over sockets (`tcp`, `net`, `sockets`, `udp`), no endpoint is opened, and each link stays on its own
TCP connection. That takes the same route, and checks every byte. It also keeps outsiders away from the provider's parser.

**Test.** `test_a_provider_that_only_emulates_a_fabric_gives_way_to_our_own_tcp`.

A tester of the libfabric transport later found that the same provider's sockets leaked into a protected rank's background commands, and so prevented checkpoints. The same change cures that,
and the test demands that no such socket is opened.

**Cost.** `FI_PROVIDER=tcp` alone no longer exercises libfabric's data path.

**Left.** The provider itself still crashes, if `TOCSIN_EMULATED_FABRIC=1` asks for it, as the other tests do. A real fabric is trusted to protect its own headers,
and to open its descriptors with close-on-exec; none has been tried.

Reproducers: libfabric-corrupt-header-crashes-rank, libfabric-sockets-leak-into-background
