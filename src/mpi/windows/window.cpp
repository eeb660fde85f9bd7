#include "mpi/windows/window.hpp"

#include <algorithm>
#include <utility>

#include "messaging/groups/creation.hpp"
#include "messaging/groups/plain_collectives.hpp"
#include "messaging/one_sided/mapped_window.hpp"
#include "messaging/one_sided/message_window.hpp"
#include "mpi/calls/errors.hpp"
#include "mpi/calls/windows.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/errors/outcome.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;
using messaging::Status;
using messaging::one_sided::MappedWindow;
using messaging::one_sided::MessageWindow;

constinit HandleTable<std::unique_ptr<Window>> windows(MPI_WIN_NULL, MPI_ERR_WIN, "a window");

// Of the memory that MPI_Win_allocate gives each rank.
constexpr std::size_t alignment = 4096;

std::size_t aligned(std::size_t size) { return (size + alignment - 1) / alignment * alignment; }

bool is_on_one_node(const Communicator& comm) { return comm.group()->nodes().size() == 1; }

void check_size(MPI_Aint size) {
  if (size < 0) reject(MPI_ERR_SIZE, "size is {}, but must not be negative", size);
}

// The attribute MPI_WIN_DISP_UNIT is an int, even for a window from a large-count call.
int checked_unit(MPI_Aint unit) {
  if (unit <= 0 || unit > INT32_MAX)
    reject(MPI_ERR_DISP, "disp_unit is {}, but must be positive and fit in an int", unit);
  return static_cast<int>(unit);
}

void require_dynamic(const Window& win) {
  if (win.flavor != MPI_WIN_FLAVOR_DYNAMIC)
    reject(MPI_ERR_RMA_FLAVOR, "win was not made by MPI_Win_create_dynamic");
}

// The regions follow each other in one segment. MPI allows no gaps in a shared window.
Status map_regions(Window& window) {
  const auto room_for = [&](const Window::Region& region) -> std::size_t {
    return window.flavor == MPI_WIN_FLAVOR_SHARED ? region.size : aligned(region.size);
  };
  std::size_t size = 0;
  for (const Window::Region& region : window.regions) size += room_for(region);
  std::unique_ptr<MappedWindow> mapped;
  const Status status = MappedWindow::create(*window.comm, size, mapped);
  if (!status.ok()) return status;
  if (!mapped) reject(MPI_ERR_NO_MEM, "a member could not map the shared memory");

  std::byte* next = mapped->memory();
  for (Window::Region& region : window.regions)
    region.base = std::exchange(next, next + room_for(region));
  window.memory = std::move(mapped);
  return {};
}

void serve_regions(Window& window) {
  if (window.flavor == MPI_WIN_FLAVOR_ALLOCATE &&
      std::ranges::count(window.regions, nullptr, &Window::Region::base) > 0) {
    reject(MPI_ERR_NO_MEM, "a member could not allocate its memory");
  }
  window.memory = std::make_unique<MessageWindow>(*window.comm);
}

Result create_window(int flavor, Window::Region own, const Info& info, Communicator& comm,
                     MPI_Win& win) {
  require_intra(comm, "comm");
  check_size(own.size);
  if (flavor == MPI_WIN_FLAVOR_SHARED && !is_on_one_node(comm)) {
    reject(MPI_ERR_RMA_SHARED, "comm spans several nodes; split it by MPI_COMM_TYPE_SHARED");
  }

  win = MPI_WIN_NULL;
  auto window = std::make_unique<Window>();
  window->flavor = flavor;
  window->is_mapped = flavor == MPI_WIN_FLAVOR_SHARED ||
                      (flavor == MPI_WIN_FLAVOR_ALLOCATE && is_on_one_node(comm));
  if (flavor == MPI_WIN_FLAVOR_ALLOCATE && !window->is_mapped) {
    window->allocation.reset(std::aligned_alloc(alignment, aligned(own.size + 1)));
    own.base = window->allocation.get();
  }
  Status status = create(comm, messaging::CreationSpec::duplicate(comm), window->comm);
  if (status.ok()) status = allgather_values(*window->comm, own, window->regions);
  if (status.ok() && window->is_mapped) status = map_regions(*window);
  if (!status.ok()) return outcome(comm, status);
  if (!window->is_mapped) serve_regions(*window);

  Communicator& own_comm = *window->comm;
  own_comm.binding_state = std::make_unique<CommMetadata>();
  metadata(own_comm).name = "MPI_Win";
  metadata(own_comm).session = metadata(comm).session;
  win_set_info(*window, info);
  metadata(own_comm).handle = win = windows.add(std::move(window));
  return {};
}

Result allocate_window(int flavor, const Window::Region& own, const Info& info, Communicator& comm,
                       void*& baseptr, MPI_Win& win) {
  Result result = create_window(flavor, own, info, comm, win);
  if (!result.failed()) baseptr = to_win(win, "win").regions[comm.rank()].base;
  return result;
}

}  // namespace

Window* find_win(MPI_Win handle) {
  const auto* found = windows.find(handle);
  return found != nullptr ? found->get() : nullptr;
}

Window& to_win(MPI_Win handle, const char* argument) { return *windows.at(handle, argument); }

Result win_create(void* base, MPI_Aint size, MPI_Aint disp_unit, const Info& info,
                  Communicator& comm, MPI_Win& win) {
  if (size > 0) not_null(base, "base");
  return create_window(MPI_WIN_FLAVOR_CREATE, {size, checked_unit(disp_unit), base}, info, comm,
                       win);
}

Result win_create_dynamic(const Info& info, Communicator& comm, MPI_Win& win) {
  return create_window(MPI_WIN_FLAVOR_DYNAMIC, {}, info, comm, win);
}

// A target can reach all its own memory, so nothing has to be registered.
void win_attach(Window& win, void* /*base*/, MPI_Aint size) {
  require_dynamic(win);
  check_size(size);
}

void win_detach(Window& win, const void* /*base*/) { require_dynamic(win); }

Result win_allocate(MPI_Aint size, MPI_Aint disp_unit, const Info& info, Communicator& comm,
                    void*& baseptr, MPI_Win& win) {
  return allocate_window(MPI_WIN_FLAVOR_ALLOCATE, {size, checked_unit(disp_unit)}, info, comm,
                         baseptr, win);
}

Result win_allocate_shared(MPI_Aint size, MPI_Aint disp_unit, const Info& info, Communicator& comm,
                           void*& baseptr, MPI_Win& win) {
  return allocate_window(MPI_WIN_FLAVOR_SHARED, {size, checked_unit(disp_unit)}, info, comm,
                         baseptr, win);
}

// A region that this process cannot reach by loads and stores is reported as empty.
void win_shared_query(Window& win, int rank, MPI_Aint& size, MPI_Aint& disp_unit, void*& baseptr) {
  if (checked_destination(rank, *win.comm, "rank") == MPI_PROC_NULL) {
    const auto first = std::ranges::find_if(win.regions, &Window::Region::size);
    rank = first == win.regions.end() ? 0 : static_cast<int>(first - win.regions.begin());
  }
  const bool is_reachable = win.is_mapped || rank == win.comm->rank();
  size = is_reachable ? win.regions[rank].size : 0;
  disp_unit = win.regions[rank].unit;
  baseptr = is_reachable ? win.regions[rank].base : nullptr;
}

void win_get_group(Window& win, MPI_Group& group) {
  group = add_group(win.comm->group(), metadata(*win.comm).session);
}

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

// The window is freed even if it has failed. No rank is then left waiting for this one, and each
// has its own mapping, so none loses its memory early.
Result win_free(MPI_Win& win) {
  Window& freed = to_win(win, "win");
  if (freed.memory->health().ok()) freed.epochs.check_closed();
  if (Result deleted = freed.attributes.clear(win); deleted.failed()) return deleted;
  const auto window = windows.remove(win, "win");
  const Status status = window->memory->flush();
  return outcome(*window->comm, status.ok() ? synchronize(*window->comm) : status);
}

}  // namespace tocsin::mpi
