! Repair and checkpoints, as described in include/tocsin/recovery.h. Communicators are integers
! here: with mpi_f08, pass comm%MPI_VAL. Protected memory must have the TARGET attribute. A section
! with gaps is refused.
module tocsin_recovery
  use, intrinsic :: iso_c_binding
  implicit none
  private
  public :: tocsin_start, tocsin_recover, tocsin_error_text, tocsin_protect, tocsin_unprotect_all
  public :: tocsin_restore, tocsin_restore_older, tocsin_checkpoint, tocsin_wait, tocsin_get_status

  integer, parameter, public :: TOCSIN_AGAIN = -1, TOCSIN_ERR_USAGE = -2, TOCSIN_ERR_LOST = -3
  integer, parameter, public :: TOCSIN_ERR_MISMATCH = -4, TOCSIN_ERR_DISK = -5
  integer, parameter, public :: TOCSIN_ERR_SYSTEM = -6, TOCSIN_ERR_GAVE_UP = -7
  integer, parameter, public :: TOCSIN_REPAIR = 1, TOCSIN_SHRINK = 2, TOCSIN_NO_VERSION = -1
  integer, parameter, public :: TOCSIN_IN_MEMORY = 1, TOCSIN_ON_DISK = 2
  integer, parameter, public :: TOCSIN_ORIGINAL = 0, TOCSIN_SURVIVOR = 1, TOCSIN_REPLACEMENT = 2

  type, bind(C), public :: tocsin_status
    integer(c_int64_t) :: in_memory, on_disk
    integer(c_int) :: role, recoveries
  end type

  interface
    integer(c_int) function start(policy, folder, comm) bind(C, name='tocsin_start')
      import
      integer(c_int), value :: policy
      character(kind=c_char), intent(in) :: folder(*)
      integer(c_int), intent(out) :: comm
    end function
    integer(c_int) function tocsin_recover(comm, error) bind(C)
      import
      integer(c_int), intent(inout) :: comm
      integer(c_int), value :: error
    end function
    type(c_ptr) function error_text() bind(C, name='tocsin_error_text')
      import
    end function
    integer(c_int) function tocsin_protect(id, data, size) bind(C, name='tocsin_protect_array')
      import
      integer(c_int64_t), value :: id
      type(*), dimension(..), target :: data
      integer(c_size_t), value :: size
    end function
    integer(c_int) function tocsin_unprotect_all() bind(C)
      import
    end function
    ! These two share no abstract interface, since gfortran then forgets `value` after the first call.
    integer(c_int) function tocsin_restore(comm, version) bind(C)
      import
      integer(c_int), value :: comm
      integer(c_int64_t), intent(out) :: version
    end function
    integer(c_int) function tocsin_restore_older(comm, version) bind(C)
      import
      integer(c_int), value :: comm
      integer(c_int64_t), intent(out) :: version
    end function
    integer(c_int) function tocsin_checkpoint(comm, version) bind(C)
      import
      integer(c_int), value :: comm
      integer(c_int64_t), value :: version
    end function
    integer(c_int) function tocsin_wait(comm, level) bind(C)
      import
      integer(c_int), value :: comm, level
    end function
    integer(c_int) function tocsin_get_status(status) bind(C)
      import
      type(tocsin_status), intent(out) :: status
    end function
    integer(c_size_t) function strlen(text) bind(C)
      import
      type(c_ptr), value :: text
    end function
  end interface

contains

  ! These copy strings letter by letter, because gfortran's intrinsics would make libmpifort need
  ! gfortran's runtime.

  integer function tocsin_start(policy, folder, comm)
    integer, intent(in) :: policy
    character(len=*), intent(in) :: folder
    integer, intent(out) :: comm
    character(kind=c_char) :: letters(len(folder) + 1)
    integer :: at
    letters = c_null_char
    do at = len(folder), 1, -1
      if (iachar(folder(at:at)) == iachar(' ') .and. letters(at + 1) == c_null_char) cycle
      letters(at) = folder(at:at)
    end do
    tocsin_start = start(policy, letters, comm)
  end function

  function tocsin_error_text() result(text)
    character(len=:), allocatable :: text
    character(kind=c_char), pointer :: letters(:)
    integer :: at, failure
    call c_f_pointer(error_text(), letters, [strlen(error_text())])
    allocate (character(len=size(letters)) :: text, stat=failure)
    if (failure /= 0) return
    do at = 1, size(letters)
      text(at:at) = letters(at)
    end do
  end function

end module
