// Reduction operations and error handlers get handles, which have to be converted on the way back.
#pragma once

#include "front_end/converters.hpp"
#include "front_end/core.hpp"
#include "front_end/pending_handler.hpp"
#include "mpi/entry/adapters.hpp"

namespace tocsin::front_end {

template <typename Converter>
void call_operation(Function function, void* in, void* inout, void* count, MPI_Datatype datatype) {
  auto theirs = Converter::from_core(datatype);
  reinterpret_cast<void (*)(void*, void*, void*, decltype(&theirs))>(function)(in, inout, count,
                                                                               &theirs);
}

template <typename Converter>
void call_handler(const PendingHandler& handler) {
  auto theirs = Converter::from_core(std::get<typename Converter::Core>(handler.owner));
  int code = Error::from_core(handler.code);
  // Open MPI passes the call's name and a null pointer too, and some handlers print the name.
  reinterpret_cast<void (*)(decltype(&theirs), int*, ...)>(handler.function)(
      &theirs, &code, "an MPI call", nullptr);
}

template <typename Converter>
void put_off_handler(Function function, const void* owner, int code) {
  pending_handler = {call_handler<Converter>, function,
                     *static_cast<const typename Converter::Core*>(owner), code};
}

// `Converter` is that of datatypes.
template <typename Converter, typename CoreFunction>
int create_operation(int (*create)(CoreFunction*, int, MPI_Op*), Function function, int commute,
                     MPI_Op* op) {
  const int error = create(reinterpret_cast<CoreFunction*>(function), commute, op);
  return error != MPI_SUCCESS ? error : mpi::tocsin_adapt_operation(*op, call_operation<Converter>);
}

// `Converter` is that of the handler's owner.
template <typename Converter, typename CoreFunction>
int create_handler(int (*create)(CoreFunction*, MPI_Errhandler*), Function function,
                   MPI_Errhandler* errhandler) {
  const int error = create(reinterpret_cast<CoreFunction*>(function), errhandler);
  return error != MPI_SUCCESS ? error
                              : mpi::tocsin_adapt_handler(*errhandler, put_off_handler<Converter>);
}

}  // namespace tocsin::front_end
