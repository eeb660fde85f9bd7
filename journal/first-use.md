# First use

The machine on which Tocsin was written has many packages that were installed by hand, and its
authors know what the README means. So it was tried from the README alone, in roots made by
`debootstrap --variant=minbase bookworm`, with deliberate mistakes.

## Stumbles

| What happened | Cure |
|---|---|
| `mpicc.mpich` could not find `mpi.h`: `mpich` only recommends `libmpich-dev`. | Added to `scripts/test-packages.txt`. |
| The demo hid what it was installing, and then built for minutes in silence. | It names the packages, and shows progress on a terminal. |
| The README's loop gave `step` no type. With `int`, gcc 12 only warns, and 8 bytes are written into 4. | The README declares it. |
| That loop dropped the last error. A missing `tocsin_start`, or a checkpoint from fewer ranks, gave a wrong answer, status 0 and no message. | It prints `tocsin_error_text()`. |
| A second run resumed at the last step, so there was nothing to kill. A survived kill prints nothing. | The README says to remove the folder, and names `--events`. |
| Going on with `MPI_COMM_WORLD` after a repair looked like a hang. It was 203 repairs in 3 s. | A warning at the twentieth recovery in a row without a death. Not an error, as a program may revoke at will. |
| On 2 cores a test looked for the `restart` event before the log, which waits 20 ms, had it. | The test looks once the job has ended. |

## Left as they are

- Forgetting `tocsin_protect` gives a wrong answer after a crash, and no message. The README now says
  that only protected memory is restored. (Later, a checkpoint or a restore of no blocks at all became an error.)
- A program that survives a kill and then omits `MPI_Finalize` fails, rightly. But the message blames
  the kill, which was the first death, and not the omission.
- A copied build folder compiles and runs programs as it is. To install or package from it, run
  `scripts/build` first: CMake's own files still name the old place.

The messages for a missing `MPI_Init`, a missing or unexecutable program, a misspelt flag and a
checkpoint folder that cannot be made all named the cause.

## What was run

- `scripts/demo` as root with none of the dependencies, and then as an ordinary user with no `sudo`
  under `taskset` on 2 cores. Both gave the README's checksum.
- In a second root with only the listed packages: the test files that call on outside programs, the
  format check, clang-tidy on one file, one Spin model, and the configuration of the three sanitized
  builds. The machine was too busy for a whole `scripts/test`, so the binaries came from outside, and
  every system header that they include was looked for in the root.
- 13 test files as the ordinary user on 2 cores: 164 passed, 40 were skipped for want of root, and
  one failed, as the table says.
