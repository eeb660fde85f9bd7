#include "mpi/errors/dispatch.hpp"

#include <new>

#include "base/error.hpp"
#include "board/advice.hpp"
#include "mpi/communicators/handles.hpp"
#include "mpi/environment/abort.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/codes.hpp"
#include "mpi/files/file.hpp"
#include "mpi/sessions/session.hpp"
#include "mpi/windows/window.hpp"

namespace tocsin::mpi {
namespace {

std::string label_of(messaging::Communicator& comm) {
  const std::string& name = metadata(comm).name;
  if (name.empty()) return fmt::format("an unnamed communicator of {} ranks", comm.size());
  if (name.starts_with("MPI_")) return name;
  return fmt::format("communicator \"{}\"", name);
}

// "MPI_Recv (peer 3, tag 4)".
std::string call_with_address(const char* call, const Failure& failure) {
  if (failure.peer && failure.tag) {
    return fmt::format("{} (peer {}, tag {})", call, *failure.peer, *failure.tag);
  }
  if (failure.peer) return fmt::format("{} (peer {})", call, *failure.peer);
  if (failure.tag) return fmt::format("{} (tag {})", call, *failure.tag);
  return call;
}

[[noreturn]] void stop_job(const char* call, messaging::Communicator* comm,
                           const Failure& failure) {
  const int code = failure.cause.value_or(failure.code);
  std::string location = call_with_address(call, failure);
  if (comm != nullptr) {
    location +=
        fmt::format(" on {},\nwhose error handler is MPI_ERRORS_ARE_FATAL", label_of(*comm));
  }

  std::string reason;
  if (failure.victim) {
    reason = fmt::format("{} was waiting for it in {}.\n{}", own_name(), location,
                         board::how_to_survive);
  } else {
    reason = fmt::format("{} failed in {}:\n{}{}{}.", own_name(), location, meaning_of(code),
                         failure.detail.empty() ? "" : ": ", failure.detail);
    if (code == MPIX_ERR_REVOKED) {
      reason += "\nTo continue, set MPI_ERRORS_RETURN on the communicator, then shrink it.";
    }
  }
  abort_job(code, reason, failure.victim);
}

// Null for an error that is raised on MPI_FILE_NULL.
messaging::Communicator* handler_owner(int owner, const Failure& failure) {
  if (phase != Phase::running) return nullptr;
  if (failure.comm && owner != null_file_handle) return failure.comm.get();
  if (has_file_type(owner)) {
    const File* file = find_file(owner);
    return file != nullptr ? file->comm.get() : nullptr;
  }
  if (const Window* window = find_win(owner)) return window->comm.get();
  if (messaging::Communicator* comm = find_comm(owner)) return comm;
  return &default_error_comm();
}

// The handler of a session, or the one that a call has been given for the object that it creates.
std::optional<Errhandler> handler_without_comm(int owner) {
  if (const Session* session = find_session(owner)) return session->errhandler;
  return is_errhandler(owner) ? std::optional(Errhandler(owner)) : std::nullopt;
}

}  // namespace

messaging::Communicator& default_error_comm() {
  messaging::Communicator& world = *find_comm(MPI_COMM_WORLD);
  messaging::Communicator& self = *find_comm(MPI_COMM_SELF);
  const bool prefers_self =
      metadata(world).errhandler.is_fatal() && !metadata(self).errhandler.is_fatal();
  return prefers_self ? self : world;
}

HandlerCall dispatch(const char* call, int owner, const Failure& failure) {
  const std::optional<Errhandler> direct = handler_without_comm(owner);
  messaging::Communicator* comm = direct ? nullptr : handler_owner(owner, failure);
  if (!direct && comm == nullptr && !has_file_type(owner)) stop_job(call, comm, failure);
  const Errhandler& handler = direct            ? *direct
                              : comm != nullptr ? metadata(*comm).errhandler
                                                : default_file_errhandler();
  if (handler.is_fatal()) stop_job(call, comm, failure);

  remember_detail(failure.code,
                  failure.detail.empty() ? "" : fmt::format(" in {}: {}", call, failure.detail));
  return {.function = handler.function(),
          .comm = comm != nullptr                  ? metadata(*comm).handle
                  : find_session(owner) != nullptr ? owner
                                                   : 0,
          .code = failure.cause.value_or(failure.code),
          .returned = failure.raised_by_program ? MPI_SUCCESS : failure.code};
}

Failure current_failure() {
  try {
    throw;
  } catch (Failure& failure) {
    return std::move(failure);
  } catch (const std::bad_alloc&) {
    return {.code = MPI_ERR_NO_MEM};
  } catch (const Error& error) {
    // The exception may have left the engine inconsistent, so no error handler could continue.
    if (is_expendable) exit_for_recovery(error.what());
    abort_job(MPI_ERR_OTHER, fmt::format("{} cannot continue: {}", own_name(), error.what()));
  }
}

}  // namespace tocsin::mpi
