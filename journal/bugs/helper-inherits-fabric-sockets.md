# A background command inherited a provider's sockets

**Showed.** Under libfabric's `tcp` provider, a protected rank's background command prevented checkpoints while it ran. The reproducer is `helper-inherits-fabric-sockets`.

**Found by.** An earlier check (model-run).

**Cause.** The provider opens its sockets without close-on-exec.

**Fix.** Under `--protect`, libfabric's own calls of `socket`, `accept` and the like are redirected to ones that set the flag. The program's calls are not touched.

**Test.** `test_a_background_command_inherits_none_of_a_providers_sockets` in `tests/jobs/protected_processes/test_protect_kernel_state.py`.

**Left.** A provider in a library of its own, and a libfabric that the program has loaded itself.
