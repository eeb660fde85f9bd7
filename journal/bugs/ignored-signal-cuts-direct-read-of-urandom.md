# An ignored signal cut short a direct read of `/dev/urandom`

**Showed.** In a protected program with two threads, `syscall(SYS_read)` of 1 MiB came back short under a stream of `SIGWINCH`.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [The fix for `read`](ignored-signal-cuts-read-of-urandom.md) was in the preloaded library, which a direct call does not pass.

**Fix.** Each read of such a device that is long enough to be cut now stops as it returns, and the tracer has the thread read the rest (`endless_reads.hpp`). Only a process that makes such reads, or keeps the device open, [gets that trap](../added-filters.md).
`getrandom` stops in every process, but only for more than a page, or before Linux 5.18 for more than 256 bytes. The preloaded stand-ins are gone.

These ways were weighed earlier:

| Way | Against it |
|---|---|
| Stand in for `syscall` | It misses an inline instruction. And `vfork` or `clone` through it would return into a frame that is gone |
| Stop every `read` | The filter sees only the descriptor's number, so every program's reads would pay for two stops |
| Give the device a high number, which the filter stops | `open` would no longer give the lowest free number, and `dup2` undoes it |
| Mend the call when the other thread stops for the signal | The reader never stops, and has by then returned the short count |

**Test.** `stolen_signals_in_reads` in `tests/programs/parking.cpp`, and two tests of the stops in `test_protect_costs.py`.

**Left.** By reading, a descriptor of the device that comes through a socket is not watched.
