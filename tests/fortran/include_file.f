! Fixed form, mpif.h, and the MPI-1 calls that old models still make.
      program include_file
      implicit none
      include 'mpif.h'
      integer error, rank, ranks, total, request, pair, key, copy, value
      integer status(MPI_STATUS_SIZE), places(2), lengths(2), types(2)
      integer count
      double precision weight, start
      logical found

      call MPI_INIT(error)
      start = MPI_WTIME()
      call MPI_COMM_RANK(MPI_COMM_WORLD, rank, error)
      call MPI_COMM_SIZE(MPI_COMM_WORLD, ranks, error)

      total = rank + 1
      call MPI_ALLREDUCE(MPI_IN_PLACE, total, 1, MPI_INTEGER, MPI_SUM,
     &    MPI_COMM_WORLD, error)
      if (total .ne. ranks * (ranks + 1) / 2) stop 1

      call MPI_IRECV(weight, 1, MPI_DOUBLE_PRECISION, MPI_ANY_SOURCE,
     &    MPI_ANY_TAG, MPI_COMM_WORLD, request, error)
      call MPI_SEND(1.5d0, 1, MPI_DOUBLE_PRECISION,
     &    mod(rank + 1, ranks), 7, MPI_COMM_WORLD, error)
      call MPI_WAIT(request, status, error)
      call MPI_GET_COUNT(status, MPI_DOUBLE_PRECISION, count, error)
      if (weight .ne. 1.5d0 .or. count .ne. 1) stop 2
      if (status(MPI_TAG) .ne. 7) stop 3
      if (status(MPI_SOURCE) .ne. mod(rank + ranks - 1, ranks)) stop 4

      data places /0, 8/, lengths /1, 1/
      types(1) = MPI_INTEGER
      types(2) = MPI_DOUBLE_PRECISION
      call MPI_TYPE_STRUCT(2, lengths, places, types, pair, error)
      call MPI_TYPE_EXTENT(pair, value, error)
      if (value .ne. 16) stop 5

      call MPI_ATTR_GET(MPI_COMM_WORLD, MPI_TAG_UB, value, found, error)
      if (.not. found .or. value .lt. 32767) stop 6
      call MPI_KEYVAL_CREATE(MPI_DUP_FN, MPI_NULL_DELETE_FN, key, 0,
     &    error)
      call MPI_ATTR_PUT(MPI_COMM_WORLD, key, -42, error)
      call MPI_COMM_DUP(MPI_COMM_WORLD, copy, error)
      call MPI_ATTR_GET(copy, key, value, found, error)
      if (.not. found .or. value .ne. -42) stop 7

      if (MPI_WTIME() .lt. start) stop 8
      call MPI_FINALIZE(error)
      print '(a)', 'passed'
      end
