#include "mpi/calls/attributes.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/environment/process.hpp"
#include "mpi/errors/codes.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Communicator;

// Where the value of a predefined attribute is kept; null for any other key.
int* predefined_attribute(int keyval) {
  static int tag_upper_bound = tag_max;
  static int host = MPI_PROC_NULL;
  static int io = MPI_ANY_SOURCE;
  static int universe_size = to_comm(MPI_COMM_WORLD, "comm").size();
  static int zero = 0;
  static int one = 1;
  switch (keyval) {
    case MPI_TAG_UB:
      return &tag_upper_bound;
    case MPI_HOST:
      return &host;
    case MPI_IO:
      return &io;
    case MPI_UNIVERSE_SIZE:
      return &universe_size;
    case MPI_LASTUSEDCODE:
      return &last_used_code();
    case MPI_WTIME_IS_GLOBAL:
      return &zero;
    case MPI_APPNUM:
      return &application_number;
    case MPI_FT:
      return &one;
    default:
      return nullptr;
  }
}

}  // namespace

void comm_create_keyval(MPI_Comm_copy_attr_function* comm_copy_attr_fn,
                        MPI_Comm_delete_attr_function* comm_delete_attr_fn, int& comm_keyval,
                        void* extra_state) {
  comm_keyval =
      create_keyval(AttributeOwner::comm, comm_copy_attr_fn, comm_delete_attr_fn, extra_state);
}

void comm_free_keyval(int& comm_keyval) { free_keyval(AttributeOwner::comm, comm_keyval); }

Result comm_set_attr(Communicator& comm, int comm_keyval, void* attribute_val) {
  return metadata(comm).attributes.set(metadata(comm).handle, comm_keyval, attribute_val);
}

void comm_get_attr(Communicator& comm, int comm_keyval, void*& attribute_val, int& flag) {
  int* predefined = predefined_attribute(comm_keyval);
  if (predefined != nullptr) attribute_val = predefined;
  flag = predefined != nullptr || metadata(comm).attributes.get(comm_keyval, attribute_val);
}

Result comm_delete_attr(Communicator& comm, int comm_keyval) {
  return metadata(comm).attributes.erase(metadata(comm).handle, comm_keyval);
}

}  // namespace tocsin::mpi
