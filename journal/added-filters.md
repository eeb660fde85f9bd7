# Traps for one process only

## The problem

Three wrong answers had one obstacle. The tracer had to see a call that nearly every program makes often, and a stop costs 15 to 50 µs where the call costs one.

| Call | Matters only in a process that | Bug |
|---|---|---|
| `read` | Has `/dev/urandom` or `/dev/zero` open | [An ignored signal cuts it short](bugs/ignored-signal-cuts-direct-read-of-urandom.md) |
| `fstat` | Has a file open that the journal keeps by a link | [It counts that link](bugs/removed-file-of-other-user-keeps-a-link.md) |
| `getpid` and its kin | Was spawned after a restore, and has got a restored process's pid | [Two processes have one pid](bugs/two-workers-get-one-pid-after-resume.md) |

## The options

| Way | Verdict |
|---|---|
| Trap the call in every process | Tried for `fstat`: a rollback woke the tracer 89 to 93 times, against 59 |
| Stand in for it in the preloaded library | Was in use for `read`. It misses direct calls and static programs, and costs a function call for each read |
| Add a filter as the device is opened | A filter knows only the descriptor's number, and can never be removed. A program that reads a seed would then pay for every long read of the input that gets that number next |
| Add it at the first ignored signal | That first signal may already have cut a read |
| **Step the process, and add the filter only if the need lasts** | Chosen |

## The design

`AddedFilters` interrupts the process's threads, and resumes them by `PTRACE_SYSCALL`, so that none begins a call unseen.
One of them installs the filter in place of a call, and then makes that call again. That happens when the call is one that the filter is for, when it starts a thread or a program, when it is trapped anyway, or after 256 others.
If the descriptor is closed first, stepping ends and nothing is left behind.

The rest of the tracer knows nothing of stepping. Any stop uses up an interrupt, so a thread that stops for another reason is interrupted again.

## Costs

The stops of one rank for each call, as `getrusage` counts them:

| Call | Before | After |
|---|--:|--:|
| Open a file, `fstat`, read 64 KiB and close | 1 | 1 |
| `fstat`, also after the removal of a file that is closed | 0 | 0 |
| That removal | 2 | 2 |
| `getrandom` of 2,496 bytes, as for Python's seed | 0 | 0 |
| Open `/dev/urandom`, `fstat`, read 16 bytes and close | 1 | 8 |

The last row also interrupts the program's other threads once. In a job of several nodes, each `open` takes one more `statx`, and one `access` if the file is another user's.
