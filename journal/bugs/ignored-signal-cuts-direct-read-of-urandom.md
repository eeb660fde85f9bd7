# An ignored signal cuts short a direct read of `/dev/urandom`

**Showed.** In a protected program with two threads, `syscall(SYS_read)` of 1 MiB came back short under a stream of `SIGWINCH`.

**Found by.** [A reading of the manual's caveats](../checks/caveats.md) (model-run).

**Cause.** [The fix for `read`](ignored-signal-cuts-read-of-urandom.md) is in the preloaded library, which a direct call does not pass.

**Fix.** `preadv2` now has a stand-in, which `stolen_signals_in_reads` in `tests/programs/parking.cpp` tests. A direct call is not fixed. These ways were weighed, and none was built:

| Way | Against it |
|---|---|
| Stand in for `syscall` | It misses an inline instruction. And `vfork` or `clone` through it would return into a frame that is gone |
| Stop every `read` | The filter sees only the descriptor's number, so every program's reads would pay for two stops |
| Give the device a high number, which the filter stops | `open` would no longer give the lowest free number, and `dup2` undoes it |
| Mend the call when the other thread stops for the signal | The reader never stops, and has by then returned the short count |

**Test.** [`ignored-signal-cuts-direct-read-of-urandom`](../../tests/known_bugs/parking/ignored-signal-cuts-direct-read-of-urandom), which is expected to fail.
