#include "mpi/requests/status.hpp"

#include <cstdint>
#include <optional>

#include "mpi/calls/requests.hpp"
#include "mpi/datatypes/handles.hpp"

namespace tocsin::mpi {
namespace {

std::size_t size_of(const MPI_Status& status) {
  const std::size_t high = static_cast<std::uint32_t>(status.count_hi_and_cancelled) >> 1;
  return high << 32 | static_cast<std::uint32_t>(status.count_lo);
}

bool was_cancelled(const MPI_Status& status) { return (status.count_hi_and_cancelled & 1) != 0; }

// Nothing is communicated, so the type need not have been committed.
const messaging::Datatype& layout_of(MPI_Datatype handle) {
  return to_type_object(handle, "datatype").layout();
}

MPI_Count or_undefined(std::optional<std::size_t> count) {
  return count ? static_cast<MPI_Count>(*count) : MPI_UNDEFINED;
}

}  // namespace

void get_count(const MPI_Status& status, MPI_Datatype datatype, MPI_Count& count) {
  const std::size_t item = layout_of(datatype).size();
  const std::size_t size = size_of(status);
  if (size == 0) {
    count = 0;
  } else {
    count = item == 0 || size % item != 0 ? MPI_UNDEFINED : or_undefined(size / item);
  }
}

void get_elements(const MPI_Status& status, MPI_Datatype datatype, MPI_Count& count) {
  count = or_undefined(layout_of(datatype).scalars_in(size_of(status)));
}

void test_cancelled(const MPI_Status& status, int& flag) { flag = was_cancelled(status); }

void status_set_elements(MPI_Status& status, MPI_Datatype datatype, MPI_Count count) {
  set_size(status, layout_of(datatype).bytes_in(count), was_cancelled(status));
}

void status_set_cancelled(MPI_Status& status, int flag) {
  set_size(status, size_of(status), flag != 0);
}

void status_get_source(const MPI_Status& status, int& source) { source = status.MPI_SOURCE; }
void status_get_tag(const MPI_Status& status, int& tag) { tag = status.MPI_TAG; }
void status_get_error(const MPI_Status& status, int& err) { err = status.MPI_ERROR; }
void status_set_source(MPI_Status& status, int source) { status.MPI_SOURCE = source; }
void status_set_tag(MPI_Status& status, int tag) { status.MPI_TAG = tag; }
void status_set_error(MPI_Status& status, int err) { status.MPI_ERROR = err; }

}  // namespace tocsin::mpi
