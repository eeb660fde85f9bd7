#pragma once

#include <mpi.h>

#include <memory>
#include <string>
#include <vector>

#include "messaging/datatypes/buffer.hpp"
#include "mpi/attributes/attributes.hpp"

namespace tocsin::mpi {

// A datatype and its constructor's arguments, as MPI_Type_get_contents returns them.
struct TypeContents {
  messaging::DatatypeRef layout;
  int combiner = MPI_COMBINER_NAMED;
  std::vector<MPI_Count> integers;
  std::vector<MPI_Aint> addresses;
  std::vector<std::shared_ptr<const TypeContents>> components;
  MPI_Datatype permanent_handle = MPI_DATATYPE_NULL;  // Set if the type cannot be freed.
  // Made by a call such as MPI_Type_vector_c, so only the large-count calls can decode it.
  bool has_large_counts = false;
  // MPI rounds every extent up to its alignment, and so does Open MPI. MPICH rounds only a
  // struct's, and programs that were built for it count on that.
  messaging::Datatype::Padding padding = messaging::Datatype::Padding::none;
};

// The object behind an MPI_Datatype handle.
struct TypeObject {
  std::shared_ptr<const TypeContents> contents;
  bool committed = false;
  std::string name;
  Attributes attributes{AttributeOwner::datatype};
  // A derived type's handle stays valid while any copy of this exists. MPI_Type_free drops this
  // copy, but a user-defined operation in progress holds another, since it is called with the
  // handle.
  std::shared_ptr<const MPI_Datatype> hold;

  [[nodiscard]] const messaging::Datatype& layout() const { return *contents->layout; }
};

[[nodiscard]] TypeObject& to_type_object(MPI_Datatype handle, const char* argument);
// For use in communication: rejects a type that has not been committed.
[[nodiscard]] const messaging::Datatype& to_datatype(MPI_Datatype handle, const char* argument);

[[nodiscard]] MPI_Datatype add_datatype(std::shared_ptr<const TypeContents> contents,
                                        bool committed = false);
// A handle that the program must free, unless the type is predefined.
[[nodiscard]] inline MPI_Datatype new_reference(std::shared_ptr<const TypeContents> contents) {
  const MPI_Datatype permanent = contents->permanent_handle;
  return permanent != MPI_DATATYPE_NULL ? permanent : add_datatype(std::move(contents), true);
}
// For the result of a large-count constructor.
void note_large_constructor(MPI_Datatype handle);

// Deletes its attributes, and sets the handle to null.
Result remove_datatype(MPI_Datatype& handle);

}  // namespace tocsin::mpi
