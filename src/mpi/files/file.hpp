#pragma once

#include <mpi.h>

#include <memory>
#include <optional>
#include <string>

#include "base/descriptor.hpp"
#include "messaging/groups/communicator.hpp"
#include "messaging/io/range_lock.hpp"
#include "messaging/io/shared_pointer.hpp"
#include "messaging/io/two_phase.hpp"
#include "messaging/io/view.hpp"
#include "mpi/datatypes/handles.hpp"
#include "mpi/entry/result.hpp"
#include "mpi/errors/errhandler.hpp"
#include "mpi/files/representation.hpp"
#include "mpi/info/info.hpp"

namespace tocsin::mpi {

// The arguments of MPI_File_set_view, and what follows from them.
struct FileView {
  FileView(MPI_Offset its_displacement, MPI_Datatype its_etype, MPI_Datatype its_filetype,
           const Representation& its_representation);

  MPI_Offset displacement;
  std::shared_ptr<const TypeContents> etype;
  std::shared_ptr<const TypeContents> filetype;
  const Representation* representation;
  std::int64_t etype_size;  // In the file. File pointers and explicit offsets count etypes.
  io::View bytes;
};

// The object behind an MPI_File handle.
struct File {
  // A private communicator, which holds the file's error handler.
  messaging::CommunicatorRef comm;
  std::string path;  // Absolute.
  int amode = 0;
  Descriptor descriptor;
  std::unique_ptr<io::Locks> locks;
  io::SharedPointer shared_pointer;
  MPI_Offset individual_pointer = 0;
  FileView view{0, MPI_BYTE, MPI_BYTE, find_representation("native")};
  io::Buffering buffering;
  io::ReadAhead read_ahead;
  // MPI_File_set_atomicity: overlapping accesses then do not interleave. It is off, as MPI
  // prescribes, since each access takes a lock; neither gain nor cost was measured. Turn it on if
  // ranks touch the same bytes with no sync between. See journal/file-io.md.
  bool is_atomic = false;
  bool is_cached_here = false;             // See client_cache.hpp.
  bool is_cached_anywhere = false;         // The same for all ranks.
  bool has_unsynced_name = false;          // This rank may have created the file.
  std::optional<MPI_Status> split_status;  // Between the halves of a split collective.
};

// In MPICH's interface a file handle is a pointer. Ours holds an integer like any other handle's,
// which is also what Fortran has. MPI_FILE_NULL is 0 in both languages, and this among handles.
inline constexpr int null_file_handle = 0x10000000;
[[nodiscard]] int handle_of(MPI_File file);
[[nodiscard]] bool has_file_type(int handle);

// Null if `handle` is not a file.
[[nodiscard]] File* find_file(int handle);
[[nodiscard]] File& to_file(MPI_File handle, const char* argument);
[[nodiscard]] MPI_File add_file(std::unique_ptr<File> file, messaging::SessionId session);
// Sets the handle to null.
[[nodiscard]] std::unique_ptr<File> remove_file(MPI_File& handle);
// Until then, a restore may have this rank serve the locks of others.
void note_closed_by_all(File& file);

// A restored process may see its files through other mounts than those on which it opened them.
// All ranks are restored at once, but they cannot confer here. So each takes it that the others'
// mounts keep their locks local.
void adapt_to_restore(File& file);
void adapt_files_to_restore();

// The handler of MPI_FILE_NULL, which takes the errors that have no file, and which files inherit.
[[nodiscard]] Errhandler& default_file_errhandler();

// Comes before each read of the file. Another rank may have changed an open file
// only if it is writable, or else before MPI_File_sync.
void see_others_writes(const File& file);
// `Outcome::size` is the size of the file.
[[nodiscard]] io::Outcome current_size(const File& file);

void apply_hints(File& file, const Info& info);

// `error` is an errno value.
[[nodiscard]] Failure file_system_failure(int error, std::string_view path);
Result outcome(const File& file, const io::Outcome& of_access);

}  // namespace tocsin::mpi
