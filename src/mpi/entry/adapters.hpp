// Lets a front end stand between this library and a program's callback, to convert the handle that
// the callback is given. MPI passes a reduction function or an error handler no state, so the
// adapter is kept beside the function, and is called with it.
#pragma once

#include <mpi.h>

namespace tocsin::mpi {

using AnyFunction = void (*)();
// `count` points to an int, or to an MPI_Count if the operation is from MPI_Op_create_c.
using OperationAdapter = void(AnyFunction function, void* in, void* inout, void* count,
                              MPI_Datatype datatype);
// `owner` points to the handle of a communicator, a window, a file or a session.
using HandlerAdapter = void(AnyFunction function, const void* owner, int code);

// Call these on a handle that has just been created, before the program gets it.
extern "C" {
[[gnu::visibility("default")]] int tocsin_adapt_operation(MPI_Op op, OperationAdapter* adapter);
[[gnu::visibility("default")]] int tocsin_adapt_handler(MPI_Errhandler errhandler,
                                                        HandlerAdapter* adapter);
}

}  // namespace tocsin::mpi
