! Declarations shared by `use mpi` and `use mpi_f08`, so that one program unit can use both.
module mpi_common
  implicit none

  integer, parameter :: MPI_STATUS_SIZE = 5, MPI_SOURCE = 3, MPI_TAG = 4, MPI_ERROR = 5
  integer, parameter :: MPI_INTEGER_KIND = 4, MPI_ADDRESS_KIND = 8
  integer, parameter :: MPI_OFFSET_KIND = 8, MPI_COUNT_KIND = 8
  logical, parameter :: MPI_SUBARRAYS_SUPPORTED = .false., MPI_ASYNC_PROTECTS_NONBLOCKING = .false.

  ! Sentinels, which the library recognizes by address. Each module adds the common blocks that hold
  ! a status.
  integer :: MPI_UNWEIGHTED(1), MPI_WEIGHTS_EMPTY(1), MPI_BUFFER_AUTOMATIC(1)
  character :: MPI_ARGVS_NULL(1, 1), MPI_ARGV_NULL(1)
  common /mpiprivc/ MPI_ARGVS_NULL, MPI_ARGV_NULL
  common /mpifcmb5/ MPI_UNWEIGHTED
  common /mpifcmb9/ MPI_WEIGHTS_EMPTY
  common /mpifcmba/ MPI_BUFFER_AUTOMATIC

  external :: MPI_COMM_NULL_COPY_FN, MPI_COMM_NULL_DELETE_FN, MPI_COMM_DUP_FN
  external :: MPI_TYPE_NULL_COPY_FN, MPI_TYPE_NULL_DELETE_FN, MPI_TYPE_DUP_FN
  external :: MPI_WIN_NULL_COPY_FN, MPI_WIN_NULL_DELETE_FN, MPI_WIN_DUP_FN

  interface
    subroutine MPI_F_sync_reg(buf)
      type(*), dimension(*) :: buf
      !GCC$ attributes no_arg_check :: buf
      !DEC$ attributes no_arg_check :: buf
      !DIR$ ignore_tkr buf
    end subroutine
    subroutine MPI_Sizeof(x, size, ierror) bind(C, name='mpi_sizeof_descriptor_')
      use, intrinsic :: iso_c_binding, only: c_int
      type(*), dimension(..), intent(in) :: x
      integer(c_int), intent(out) :: size
      integer(c_int), optional, intent(out) :: ierror
    end subroutine
  end interface
end module
