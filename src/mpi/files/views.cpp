// Views, and the file pointers that move through them.
#include "mpi/calls/files.hpp"
#include "mpi/entry/text.hpp"
#include "mpi/files/access.hpp"

namespace tocsin::mpi {
namespace {

std::shared_ptr<const TypeContents> committed(MPI_Datatype handle, const char* argument) {
  static_cast<void>(to_datatype(handle, argument));
  return to_type_object(handle, argument).contents;
}

// Gives every rank the value that rank 0 finds, after all ranks' earlier accesses.
template <typename Find>
io::Outcome ask_rank_0(File& file, Find find) {
  io::Outcome found = io::share_error(*file.comm, 0);
  if (!found.ok()) return found;
  if (file.comm->rank() == 0) found = find();
  return io::broadcast_outcome(*file.comm, found);
}

// `Outcome::size` is the offset in the view from which a seek counts.
template <typename Current>
io::Outcome origin_of(const File& file, int whence, Current current) {
  if (whence == MPI_SEEK_SET) return {};
  if (whence == MPI_SEEK_CUR) return current();
  io::Outcome end = current_size(file);
  const FileView& view = file.view;
  end.size = (view.bytes.position_of(end.size) + view.etype_size - 1) / view.etype_size;
  return end;
}

void check_seek(const File& file, int whence) {
  require_seekable(file);
  if (whence != MPI_SEEK_SET && whence != MPI_SEEK_CUR && whence != MPI_SEEK_END) {
    reject(MPI_ERR_ARG, "whence is {}, but must be MPI_SEEK_SET, _CUR or _END", whence);
  }
}

}  // namespace

FileView::FileView(MPI_Offset its_displacement, MPI_Datatype its_etype, MPI_Datatype its_filetype,
                   const Representation& its_representation)
    : displacement(its_displacement),
      etype(committed(its_etype, "etype")),
      filetype(committed(its_filetype, "filetype")),
      representation(&its_representation),
      etype_size(representation->size_of(*etype)),
      bytes(displacement, *representation->layout_of(*filetype)) {
  if (etype_size == 0) reject(MPI_ERR_TYPE, "etype holds no data");
  if (representation->size_of(*filetype) % etype_size != 0) {
    reject(MPI_ERR_TYPE, "filetype is not made of whole etypes");
  }
  if (displacement < 0) reject(MPI_ERR_ARG, "disp is {}, but must not be negative", displacement);
  if (bytes.offset_of(0) < displacement || bytes.goes_back()) {
    reject(MPI_ERR_IO, "filetype's displacements are negative, or decrease");
  }
}

Result file_set_view(File& fh, MPI_Offset disp, MPI_Datatype etype, MPI_Datatype filetype,
                     std::string_view datarep, const Info& info) {
  const bool is_sequential = (fh.amode & MPI_MODE_SEQUENTIAL) != 0;
  if (is_sequential != (disp == MPI_DISPLACEMENT_CURRENT)) {
    reject(MPI_ERR_ARG, "disp must be MPI_DISPLACEMENT_CURRENT just if the file is sequential");
  }
  const io::Outcome current = is_sequential
                                  ? ask_rank_0(fh, [&] { return fh.shared_pointer.fetch_add(0); })
                                  : io::share_error(*fh.comm, 0);
  if (!current.ok()) return outcome(fh, current);
  if (is_sequential) disp = fh.view.bytes.offset_of(current.size * fh.view.etype_size);

  FileView view(disp, etype, filetype, find_representation(datarep));
  if (view.bytes.overlaps() && (fh.amode & MPI_MODE_RDONLY) == 0) {
    reject(MPI_ERR_IO, "filetype overlaps itself, and the file is open to write");
  }
  fh.view = std::move(view);
  fh.individual_pointer = 0;
  fh.shared_pointer.reset(0);
  apply_hints(fh, info);
  return {};
}

void file_get_view(File& fh, MPI_Offset& disp, MPI_Datatype& etype, MPI_Datatype& filetype,
                   char* datarep) {
  disp = fh.view.displacement;
  etype = new_reference(fh.view.etype);
  filetype = new_reference(fh.view.filetype);
  copy_text(fh.view.representation->name, datarep, MPI_MAX_DATAREP_STRING);
}

void file_get_type_extent(File& fh, MPI_Datatype datatype, MPI_Aint& extent) {
  const TypeContents& type = *to_type_object(datatype, "datatype").contents;
  extent = fh.view.representation->layout_of(type)->extent();
}

void file_get_byte_offset(File& fh, MPI_Offset offset, MPI_Offset& disp) {
  disp = fh.view.bytes.offset_of(checked_offset(offset) * fh.view.etype_size);
}

Result file_seek(File& fh, MPI_Offset offset, int whence) {
  check_seek(fh, whence);
  const io::Outcome origin =
      origin_of(fh, whence, [&] { return io::Outcome{.size = fh.individual_pointer}; });
  if (origin.ok()) fh.individual_pointer = checked_offset(origin.size + offset);
  return outcome(fh, origin);
}

void file_get_position(File& fh, MPI_Offset& offset) {
  require_seekable(fh);
  offset = fh.individual_pointer;
}

Result file_seek_shared(File& fh, MPI_Offset offset, int whence) {
  check_seek(fh, whence);
  const io::Outcome origin = ask_rank_0(
      fh, [&] { return origin_of(fh, whence, [&] { return fh.shared_pointer.fetch_add(0); }); });
  if (origin.ok()) fh.shared_pointer.reset(checked_offset(origin.size + offset));
  return outcome(fh, origin);
}

Result file_get_position_shared(File& fh, MPI_Offset& offset) {
  const io::Outcome current = fh.shared_pointer.fetch_add(0);
  offset = current.size;
  return outcome(fh, current);
}

}  // namespace tocsin::mpi
