# File input and output

Most clusters build netCDF on parallel HDF5, which imports some twenty `MPI_File` calls. A model that linked it could not
link Tocsin, even if it never wrote in parallel. The choices below were made on what each does under faults, not by timing.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Whose code | Our own, on schedules | ROMIO waits in its own MPI calls with no regard for a death, and is not a library in Debian |
| Holes in a collective write | Write each covered run by itself | ROMIO reads the window, fills it in and writes it all. That needs locks, and a crash between the two can put old bytes over another rank's synced ones |
| Who aggregates | The first rank of each home node | By host, the choice would change after a move, and ranks could disagree |
| The next round | From the lowest byte that any rank has left | Stepping through the range costs a round for each window of a sparse file |
| Who talks in a round | Those whose spans, gathered once, overlap a window | An all-to-all of counts in each round grows with the square of the job |
| The shared pointer | A hidden file under an `fcntl` lock, made on first use | A counter at rank 0 needs that rank to be alive and in MPI. Unlinking the file at once would leave nothing behind, but a restored process would get a private copy |
| Resetting it | A new epoch, which voids the stored value | HDF5 sets a view for each collective access, and would write the hidden file each time |
| Nonblocking collectives | Each rank does its own access, at once | They may not wait for other ranks, and two-phase I/O would need a state machine of its own |

`MPI_File_sync` waits for all ranks, because another rank may hold the caller's bytes. So what it confirmed stays, whoever dies next.

Of the 31 programs that were run from MPICH's `io` and `errors/io` folders, 30 pass. `fileerrret` expects that a handler can change
the code that the call returns, which MPI does not say. The two that need 6.5 GB were not run.
`tst_fileview` failed at first: we accepted views that go backwards, which MPI forbids.
