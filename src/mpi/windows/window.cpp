#include "mpi/windows/window.hpp"

#include <algorithm>
#include <utility>

#include "messaging/groups/creation.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "mpi/calls/errors.hpp"
#include "mpi/calls/windows.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/errors/outcome.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::Status;

constinit HandleTable<std::unique_ptr<Window>> windows(MPI_WIN_NULL, MPI_ERR_WIN, "a window");

// A handle names its creator by pid, so it is stale if a rollback comes before its use.
struct Invitation {
  transport::SharedSegment::SegmentHandle handle;
  std::uint64_t restore_count = 0;
};

enum class Outcome : std::uint8_t { mapped, failed, stale };

// Leaves the segment null, at every member, if any could not map it.
Status share_memory(Window& window, const Window::Region& own) {
  Communicator& comm = *window.comm;
  Status status = allgather_values(comm, own, window.regions);
  if (!status.ok()) return status;
  std::size_t size = WindowLocks::memory_size(comm.size());
  for (const Window::Region& region : window.regions) size += region.size;

  std::vector<Outcome> outcomes;
  do {
    Invitation invitation{.restore_count = comm.engine().restore_count()};
    window.segment = comm.rank() == 0 ? transport::SharedSegment::make(size) : nullptr;
    if (window.segment) invitation.handle = window.segment->segment_handle();
    status = broadcast_bytes(comm, 0, std::as_writable_bytes(std::span(&invitation, 1)));
    if (!status.ok()) return status;
    const bool is_stale = invitation.restore_count != comm.engine().restore_count();
    if (comm.rank() != 0 && !is_stale)
      window.segment = transport::SharedSegment::join(invitation.handle, size);

    const Outcome failure = is_stale ? Outcome::stale : Outcome::failed;
    status = allgather_values(comm, window.segment ? Outcome::mapped : failure, outcomes);
  } while (status.ok() && std::ranges::count(outcomes, Outcome::stale) > 0);
  if (!status.ok() || std::ranges::count(outcomes, Outcome::failed) == 0) return status;
  window.segment = nullptr;
  // The creator's death also makes a join fail, and must not pass for a lack of memory.
  return synchronize(comm);
}

}  // namespace

Window* find_win(MPI_Win handle) {
  const auto* found = windows.find(handle);
  return found != nullptr ? found->get() : nullptr;
}

Window& to_win(MPI_Win handle, const char* argument) { return *windows.at(handle, argument); }

Result win_allocate_shared(MPI_Aint size, int disp_unit, const Info& /*info*/, Communicator& comm,
                           void*& baseptr, MPI_Win& win) {
  require_intra(comm, "comm");
  if (size < 0) reject(MPI_ERR_SIZE, "size is {}, but must not be negative", size);
  if (disp_unit <= 0) reject(MPI_ERR_DISP, "disp_unit is {}, but must be positive", disp_unit);
  if (comm.group()->nodes().size() > 1) {
    reject(MPI_ERR_RMA_SHARED, "comm spans several nodes; split it by MPI_COMM_TYPE_SHARED");
  }

  win = MPI_WIN_NULL;
  auto window = std::make_unique<Window>();
  Status status = create(comm, messaging::CreationSpec::duplicate(comm), window->comm);
  if (status.ok()) status = share_memory(*window, {size, disp_unit});
  if (!status.ok()) return outcome(comm, status);
  if (!window->segment) reject(MPI_ERR_NO_MEM, "a member could not map the shared memory");

  window->locks = WindowLocks(window->segment->memory(), comm.size());
  std::byte* next = window->segment->memory() + WindowLocks::memory_size(comm.size());
  for (Window::Region& region : window->regions)
    region.base = std::exchange(next, next + region.size);
  baseptr = window->regions[comm.rank()].base;

  Communicator& own = *window->comm;
  own.binding_state = std::make_unique<CommMetadata>();
  metadata(own).name = "MPI_Win";
  metadata(own).handle = win = windows.add(std::move(window));
  return {};
}

void win_shared_query(Window& win, int rank, MPI_Aint& size, int& disp_unit, void*& baseptr) {
  if (checked_destination(rank, *win.comm, "rank") == MPI_PROC_NULL) {
    const auto first = std::ranges::find_if(win.regions, &Window::Region::size);
    rank = first == win.regions.end() ? 0 : static_cast<int>(first - win.regions.begin());
  }
  size = win.regions[rank].size;
  disp_unit = win.regions[rank].unit;
  baseptr = win.regions[rank].base;
}

void win_get_group(Window& win, MPI_Group& group) { group = add_group(win.comm->group()); }

void win_create_errhandler(MPI_Win_errhandler_function* win_errhandler_fn,
                           MPI_Errhandler& errhandler) {
  comm_create_errhandler(not_null(win_errhandler_fn, "win_errhandler_fn"), errhandler);
}

Result win_call_errhandler(Window& win, int errorcode) {
  return comm_call_errhandler(*win.comm, errorcode);
}

void win_set_errhandler(Window& win, MPI_Errhandler errhandler) {
  metadata(*win.comm).errhandler.choose(errhandler);
}

void win_get_errhandler(Window& win, MPI_Errhandler& errhandler) {
  comm_get_errhandler(*win.comm, errhandler);
}

// The window is freed even if a member has died. Each rank has its own mapping, so none loses its
// memory early.
Result win_free(MPI_Win& win) {
  if (Result deleted = to_win(win, "win").attributes.clear(win); deleted.failed()) return deleted;
  const auto window = windows.remove(win, "win");
  return outcome(*window->comm, synchronize(*window->comm));
}

}  // namespace tocsin::mpi
