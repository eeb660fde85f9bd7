# An MPI file that had been opened on its server gave old bytes after the job resumed on clients

**Showed.** A protected job opened a file where its folder was a local disk, and resumed on hosts that mounted and cached that folder. After sync, barrier and
sync, nearly every read gave old bytes, with `MPI_SUCCESS` and status 0.

**Found.** A tester of MPI-IO's clients found it.

**Cause.** `MPI_File_open` decided once whether the file is cached, and whether its locks reach other nodes. The image kept those answers.

**Fix.** Before a restored process goes on in MPI, it looks again at each open file and shared pointer, and writes through if its host caches them. What all
ranks have to decide alike takes the safe answer: rank 0 serves the locks from then on, and a protected job's collective reads always begin with a barrier.
A first try turned that barrier on at the restore, which went wrong when only some ranks had entered the read. See `adapt_to_restore` in `mpi/files/file.hpp`.

**Test.** `test_a_file_that_was_opened_on_its_server_stays_coherent_on_its_clients` in `tests/jobs/mpi/test_file_io.py`.

**Cost.** That barrier. Until it is closed, a file that was open at a restore has one lock for all its bytes, for which rank 0 runs a thread.

Reproducers: file-resumed-on-caching-hosts
