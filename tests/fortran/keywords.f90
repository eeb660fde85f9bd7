! MPI fixes the names of arguments, so that a program may give them by keyword.
subroutine keywords(window, handle, status, graph)
  use mpi_f08
  implicit none
  type(MPI_Win) :: window
  type(MPI_File) :: handle
  type(MPI_Status) :: status
  type(MPI_Comm) :: graph

  call MPI_Barrier(comm=MPI_COMM_WORLD)
  call MPI_Win_fence(assert=0, win=window)
  call MPI_Win_lock_all(assert=0, win=window)
  call MPI_File_set_errhandler(file=handle, errhandler=MPI_ERRORS_RETURN)
  call MPI_Graph_create(MPI_COMM_WORLD, 1, index=[1], edges=[0], reorder=.false., comm_graph=graph)
end subroutine
