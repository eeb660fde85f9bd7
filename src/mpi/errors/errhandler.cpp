#include "mpi/errors/errhandler.hpp"

#include <memory>

#include "mpi/calls/errors.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/enter.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

struct UserHandler {
  HandlerFunction function;
  int references = 1;
};

constinit HandleTable<std::unique_ptr<UserHandler>> handlers(MPI_ERRHANDLER_NULL, MPI_ERR_ARG,
                                                             "an error handler");

bool is_predefined(MPI_Errhandler handle) {
  return handle == MPI_ERRORS_ARE_FATAL || handle == MPI_ERRORS_RETURN ||
         handle == MPI_ERRORS_ABORT;
}

MPI_Errhandler retain(MPI_Errhandler handle) {
  if (!is_predefined(handle)) ++handlers.at(handle, "errhandler")->references;
  return handle;
}

void release(MPI_Errhandler handle) {
  const auto* found = handlers.find(handle);
  if (found != nullptr && --(*found)->references == 0) handlers.remove(handle, "errhandler");
}

}  // namespace

Errhandler::Errhandler(MPI_Errhandler handle) : handle_(retain(handle)) {}

Errhandler::~Errhandler() { release(handle_); }

HandlerFunction Errhandler::function() const {
  const auto* found = handlers.find(handle_);
  return found != nullptr ? (*found)->function : HandlerFunction{};
}

MPI_Errhandler Errhandler::new_reference() const { return retain(handle_); }

void Errhandler::choose(MPI_Errhandler handle) {
  *this = Errhandler(handle);
  if (!is_fatal()) announce_error_handling();
}

bool is_errhandler(int handle) { return is_predefined(handle) || handlers.find(handle) != nullptr; }

void announce_error_handling() {
  static bool announced = false;
  if (!std::exchange(announced, true)) engine().agent_client().send(board::HandlesErrors{});
}

void comm_create_errhandler(MPI_Comm_errhandler_function* comm_errhandler_fn,
                            MPI_Errhandler& errhandler) {
  errhandler = handlers.add(std::make_unique<UserHandler>(
      UserHandler{{not_null(comm_errhandler_fn, "comm_errhandler_fn")}}));
}

int tocsin_adapt_handler(MPI_Errhandler errhandler, HandlerAdapter* adapter) {
  return enter<When::anytime>("MPI_Comm_create_errhandler", MPI_COMM_NULL, [&] {
    handlers.at(errhandler, "errhandler")->function.adapter = adapter;
    return Result();
  });
}

// mpi4py does this to the result of MPI_Comm_idup without waiting for it.
void comm_set_errhandler(MPI_Comm comm, MPI_Errhandler errhandler) {
  to_metadata(comm, "comm").errhandler.choose(errhandler);
}

void comm_get_errhandler(messaging::Communicator& comm, MPI_Errhandler& errhandler) {
  errhandler = metadata(comm).errhandler.new_reference();
}

Result comm_call_errhandler(messaging::Communicator& /*comm*/, int errorcode) {
  return Failure{.code = errorcode, .raised_by_program = true};
}

void errhandler_free(MPI_Errhandler& errhandler) {
  const Errhandler checked(errhandler);
  release(std::exchange(errhandler, MPI_ERRHANDLER_NULL));
}

}  // namespace tocsin::mpi
