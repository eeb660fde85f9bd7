module mpi_f08
  use, intrinsic :: iso_c_binding, only: c_int, c_ptr
  use mpi_common
  use mpi_handles
  implicit none
  private :: c_int

  include 'constants_f08.inc'

  type, bind(C) :: MPI_Status
    integer(c_int) :: count_lo, count_hi_and_cancelled
    integer(c_int) :: MPI_SOURCE, MPI_TAG, MPI_ERROR
  end type

  integer :: MPI_BOTTOM, MPI_IN_PLACE, MPI_ERRCODES_IGNORE(1)
  type(MPI_Status) :: MPI_STATUS_IGNORE, MPI_STATUSES_IGNORE(1)
  common /mpipriv1/ MPI_BOTTOM, MPI_IN_PLACE, MPI_STATUS_IGNORE
  common /mpipriv2/ MPI_STATUSES_IGNORE, MPI_ERRCODES_IGNORE

  include 'interfaces_f08.inc'

  abstract interface
    subroutine MPI_User_function(invec, inoutvec, len, datatype)
      import
      type(c_ptr), value :: invec, inoutvec
      integer :: len
      type(MPI_Datatype) :: datatype
    end subroutine
    subroutine MPI_User_function_c(invec, inoutvec, len, datatype)
      import
      type(c_ptr), value :: invec, inoutvec
      integer(kind=MPI_COUNT_KIND) :: len
      type(MPI_Datatype) :: datatype
    end subroutine

    subroutine MPI_Session_errhandler_function(session, error_code)
      import
      type(MPI_Session) :: session
      integer :: error_code
    end subroutine

    subroutine MPI_Comm_errhandler_function(comm, error_code)
      import
      type(MPI_Comm) :: comm
      integer :: error_code
    end subroutine
    subroutine MPI_Win_errhandler_function(win, error_code)
      import
      type(MPI_Win) :: win
      integer :: error_code
    end subroutine
    subroutine MPI_File_errhandler_function(file, error_code)
      import
      type(MPI_File) :: file
      integer :: error_code
    end subroutine
    subroutine MPI_Comm_copy_attr_function(owner, keyval, extra, original, copy, flag, ierror)
      import
      type(MPI_Comm) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: extra, original, copy
      logical :: flag
    end subroutine
    subroutine MPI_Comm_delete_attr_function(owner, keyval, attribute, extra, ierror)
      import
      type(MPI_Comm) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: attribute, extra
    end subroutine
    subroutine MPI_Type_copy_attr_function(owner, keyval, extra, original, copy, flag, ierror)
      import
      type(MPI_Datatype) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: extra, original, copy
      logical :: flag
    end subroutine
    subroutine MPI_Type_delete_attr_function(owner, keyval, attribute, extra, ierror)
      import
      type(MPI_Datatype) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: attribute, extra
    end subroutine
    subroutine MPI_Win_copy_attr_function(owner, keyval, extra, original, copy, flag, ierror)
      import
      type(MPI_Win) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: extra, original, copy
      logical :: flag
    end subroutine
    subroutine MPI_Win_delete_attr_function(owner, keyval, attribute, extra, ierror)
      import
      type(MPI_Win) :: owner
      integer :: keyval, ierror
      integer(kind=MPI_ADDRESS_KIND) :: attribute, extra
    end subroutine
    subroutine MPI_Grequest_query_function(extra, status, ierror)
      import
      integer(kind=MPI_ADDRESS_KIND) :: extra
      type(MPI_Status) :: status
      integer :: ierror
    end subroutine
    subroutine MPI_Grequest_free_function(extra, ierror)
      import
      integer(kind=MPI_ADDRESS_KIND) :: extra
      integer :: ierror
    end subroutine
    subroutine MPI_Grequest_cancel_function(extra, complete, ierror)
      import
      integer(kind=MPI_ADDRESS_KIND) :: extra
      logical :: complete
      integer :: ierror
    end subroutine
  end interface

contains

  subroutine MPI_Status_f2f08(f_status, f08_status, ierror)
    integer, intent(in) :: f_status(MPI_STATUS_SIZE)
    type(MPI_Status), intent(out) :: f08_status
    integer, optional, intent(out) :: ierror
    f08_status = transfer(f_status, f08_status)
    if (present(ierror)) ierror = MPI_SUCCESS
  end subroutine

  subroutine MPI_Status_f082f(f08_status, f_status, ierror)
    type(MPI_Status), intent(in) :: f08_status
    integer, intent(out) :: f_status(MPI_STATUS_SIZE)
    integer, optional, intent(out) :: ierror
    f_status = transfer(f08_status, f_status)
    if (present(ierror)) ierror = MPI_SUCCESS
  end subroutine

end module

! Programs written for Open MPI use this module for the fault-tolerance calls.
module mpi_f08_ext
  use mpi_f08
end module
