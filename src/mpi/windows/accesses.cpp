// Puts, gets and atomics. Like a nonblocking send, none reports a fault: the call that completes it
// does.
#include <algorithm>
#include <array>
#include <cstring>
#include <memory>
#include <utility>

#include "messaging/datatypes/scalar.hpp"
#include "mpi/calls/windows.hpp"
#include "mpi/collectives/operations.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/requests/handles.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Buffer;
using messaging::ConstBuffer;
using messaging::Datatype;
using messaging::one_sided::Access;
using messaging::one_sided::Update;
// Null if the access is already complete, or was dropped because the window has failed.
using Operation = std::shared_ptr<messaging::Request>;

struct Target {
  int rank;
  MPI_Aint displacement;
  std::size_t count;
  const Datatype& type;
};

Buffer locate(const Window& win, const Target& target) {
  const Window::Region& region = win.regions[target.rank];
  const MPI_Aint offset = target.displacement * region.unit;
  const Buffer buffer{messaging::displaced(region.base, offset), target.count, &target.type};
  if (win.flavor == MPI_WIN_FLAVOR_DYNAMIC || buffer.size() == 0) return buffer;

  if (offset < 0)
    reject(MPI_ERR_DISP, "target_disp is {}, but must not be negative", target.displacement);
  const MPI_Aint across = static_cast<MPI_Aint>(target.count - 1) * target.type.extent();
  const MPI_Aint first = offset + target.type.true_bounds().lower + std::min<MPI_Aint>(across, 0);
  const MPI_Aint end = offset + target.type.true_bounds().upper + std::max<MPI_Aint>(across, 0);
  if (first < 0 || end > region.size) {
    reject(MPI_ERR_RMA_RANGE, "the access reaches from byte {} to {}, but rank {} exposes {} bytes",
           first, end, target.rank, region.size);
  }
  return buffer;
}

void check_fits(std::size_t size, std::size_t room, const char* where) {
  if (size > room)
    reject(MPI_ERR_TRUNCATE, "{} bytes do not fit in the {}'s {}", size, where, room);
}

Operation start(Window& win, const Target& target, Access&& access, bool fetches) {
  if (checked_destination(target.rank, *win.comm, "target_rank") == MPI_PROC_NULL ||
      win.memory->has_failed()) {
    return nullptr;
  }
  win.epochs.note_access(target.rank);
  access.rank = target.rank;
  access.target = locate(win, target);
  if (access.update.kind != Update::Kind::compare_and_swap)
    check_fits(access.data.size(), access.target.size(), "target");
  if (fetches) check_fits(access.target.size(), access.result.size(), "result");
  if ((fetches ? access.target.size() : access.data.size()) == 0) return nullptr;
  // To read one place again and again is to poll it.
  static std::pair<int, const void*> last_place;
  const std::pair<int, const void*> place(access.rank, access.target.base);
  if (std::exchange(last_place, place) != place || access.update.kind != Update::Kind::none)
    win.comm->engine().agent_client().slot().count_operation();
  return win.memory->start(access);
}

Update to_update(MPI_Op op, const Datatype& type) {
  if (op == MPI_NO_OP) return {};
  if (op == MPI_REPLACE) return {Update::Kind::replace};
  const std::optional<messaging::Operator> found = find_operator(op);
  if (!found) reject(MPI_ERR_OP, "op must be predefined");
  if (type.size() == 0) return {};
  const Datatype* element = messaging::one_sided::element_of(type);
  if (element == nullptr) reject(MPI_ERR_TYPE, "the target's datatype mixes predefined types");
  if (!messaging::Reduction::of(*found, *element))
    reject(MPI_ERR_OP, "op is not defined for the target's datatype");
  return {Update::Kind::reduce, *found};
}

Operation start_put(const ConstBuffer& data, const Target& target, Window& win) {
  return start(win, target, {.update = {Update::Kind::replace}, .data = data}, false);
}

Operation start_get(const Buffer& result, const Target& target, Window& win) {
  return start(win, target, {.result = result}, true);
}

Operation start_accumulate(const ConstBuffer& data, const Target& target, MPI_Op op, Window& win) {
  if (op == MPI_NO_OP) reject(MPI_ERR_OP, "op is MPI_NO_OP, which is only for calls that fetch");
  return start(win, target, {.update = to_update(op, target.type), .data = data, .is_atomic = true},
               false);
}

Operation start_get_accumulate(const ConstBuffer& data, const Buffer& result, const Target& target,
                               MPI_Op op, Window& win) {
  return start(
      win, target,
      {.update = to_update(op, target.type), .data = data, .result = result, .is_atomic = true},
      true);
}

// MPI_NO_OP makes the origin's arguments insignificant.
ConstBuffer operand(const void* address, MPI_Count count, MPI_Datatype datatype, MPI_Op op) {
  if (op == MPI_NO_OP) return messaging::buffer_of({});
  return {checked_buffer(address, count, datatype, "origin_addr"),
          static_cast<std::size_t>(checked_count(count, "origin_count")),
          &to_datatype(datatype, "origin_datatype")};
}

bool is_comparable(const Datatype& type) {
  if (!type.name() || type.size() == 0) return false;
  return messaging::with_scalar(*type.name(), []<typename Scalar>(Scalar) {
    return Scalar::family == messaging::Family::integer ||
           Scalar::family == messaging::Family::logical;
  });
}

class AccessRequest final : public RequestObject {
 public:
  AccessRequest(Operation operation, Window& win)
      : RequestObject(win.comm.get()), operation_(std::move(operation)) {
    if (!operation_)
      operation_ = std::make_shared<messaging::FinishedRequest>(win.memory->health());
    activate(*operation_);
  }

 private:
  Operation operation_;
};

MPI_Request request_for(Operation operation, Window& win) {
  return requests.add(std::make_unique<AccessRequest>(std::move(operation), win));
}

std::size_t items(MPI_Count count) { return static_cast<std::size_t>(count); }

}  // namespace

void put(const void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
         int target_rank, MPI_Aint target_disp, MPI_Count target_count,
         const Datatype& target_datatype, Window& win) {
  start_put({origin_addr, items(origin_count), &origin_datatype},
            {target_rank, target_disp, items(target_count), target_datatype}, win);
}

void rput(const void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
          int target_rank, MPI_Aint target_disp, MPI_Count target_count,
          const Datatype& target_datatype, Window& win, MPI_Request& request) {
  request =
      request_for(start_put({origin_addr, items(origin_count), &origin_datatype},
                            {target_rank, target_disp, items(target_count), target_datatype}, win),
                  win);
}

void get(void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
         int target_rank, MPI_Aint target_disp, MPI_Count target_count,
         const Datatype& target_datatype, Window& win) {
  start_get({origin_addr, items(origin_count), &origin_datatype},
            {target_rank, target_disp, items(target_count), target_datatype}, win);
}

void rget(void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
          int target_rank, MPI_Aint target_disp, MPI_Count target_count,
          const Datatype& target_datatype, Window& win, MPI_Request& request) {
  request =
      request_for(start_get({origin_addr, items(origin_count), &origin_datatype},
                            {target_rank, target_disp, items(target_count), target_datatype}, win),
                  win);
}

void accumulate(const void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
                int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                const Datatype& target_datatype, MPI_Op op, Window& win) {
  start_accumulate({origin_addr, items(origin_count), &origin_datatype},
                   {target_rank, target_disp, items(target_count), target_datatype}, op, win);
}

void raccumulate(const void* origin_addr, MPI_Count origin_count, const Datatype& origin_datatype,
                 int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                 const Datatype& target_datatype, MPI_Op op, Window& win, MPI_Request& request) {
  request = request_for(
      start_accumulate({origin_addr, items(origin_count), &origin_datatype},
                       {target_rank, target_disp, items(target_count), target_datatype}, op, win),
      win);
}

void get_accumulate(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                    void* result_addr, MPI_Count result_count, const Datatype& result_datatype,
                    int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                    const Datatype& target_datatype, MPI_Op op, Window& win) {
  start_get_accumulate(operand(origin_addr, origin_count, origin_datatype, op),
                       {result_addr, items(result_count), &result_datatype},
                       {target_rank, target_disp, items(target_count), target_datatype}, op, win);
}

void rget_accumulate(const void* origin_addr, MPI_Count origin_count, MPI_Datatype origin_datatype,
                     void* result_addr, MPI_Count result_count, const Datatype& result_datatype,
                     int target_rank, MPI_Aint target_disp, MPI_Count target_count,
                     const Datatype& target_datatype, MPI_Op op, Window& win,
                     MPI_Request& request) {
  request =
      request_for(start_get_accumulate(
                      operand(origin_addr, origin_count, origin_datatype, op),
                      {result_addr, items(result_count), &result_datatype},
                      {target_rank, target_disp, items(target_count), target_datatype}, op, win),
                  win);
}

void fetch_and_op(const void* origin_addr, void* result_addr, const Datatype& datatype,
                  int target_rank, MPI_Aint target_disp, MPI_Op op, Window& win) {
  if (!datatype.name()) reject(MPI_ERR_TYPE, "datatype must be predefined");
  if (op != MPI_NO_OP) not_null(origin_addr, "origin_addr");
  start_get_accumulate({origin_addr, op == MPI_NO_OP ? 0U : 1U, &datatype},
                       {not_null(result_addr, "result_addr"), 1, &datatype},
                       {target_rank, target_disp, 1, datatype}, op, win);
}

void compare_and_swap(const void* origin_addr, const void* compare_addr, void* result_addr,
                      const Datatype& datatype, int target_rank, MPI_Aint target_disp,
                      Window& win) {
  if (!is_comparable(datatype))
    reject(MPI_ERR_TYPE, "datatype must be a predefined integer, logical or byte type");
  const std::size_t size = datatype.size();
  std::array<std::byte, 2 * sizeof(__int128_t)> values{};
  std::memcpy(values.data(), not_null(origin_addr, "origin_addr"), size);
  std::memcpy(values.data() + size, not_null(compare_addr, "compare_addr"), size);
  start(win, {target_rank, target_disp, 1, datatype},
        {.update = {Update::Kind::compare_and_swap},
         .data = messaging::buffer_of(std::span(values).first(2 * size)),
         .result = {not_null(result_addr, "result_addr"), 1, &datatype},
         .is_atomic = true},
        true);
}

}  // namespace tocsin::mpi
