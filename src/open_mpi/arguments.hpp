// Arguments that are passed by address. Each class holds our form of one for the length of a call,
// and its destructor converts back what the call may have written.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <span>
#include <type_traits>

#include "fortran/sentinel_copies.hpp"
#include "open_mpi/core.hpp"
#include "open_mpi/handles.hpp"

// The common blocks of Open MPI's mpif.h. Only their addresses matter.
extern "C" int mpi_fortran_bottom_, mpi_fortran_in_place_, mpi_fortran_errcodes_ignore_,
    mpi_fortran_unweighted_, mpi_fortran_weights_empty_;
extern "C" tocsin::open_mpi::Status::Theirs mpi_fortran_status_ignore_,
    mpi_fortran_statuses_ignore_;

namespace tocsin::open_mpi {

template <typename Converter>
void convert_back(typename Converter::Core ours, typename Converter::Theirs& theirs) {
  if constexpr (requires { Converter::before_replacing(theirs, ours); }) {
    Converter::before_replacing(theirs, ours);
  }
  theirs = Converter::from_core(ours);
}

// `Theirs` is const for an input. A null pointer stays null.
template <typename Converter, typename Theirs>
class Converted {
 public:
  explicit Converted(Theirs* theirs) : theirs_(theirs) {
    if (theirs != nullptr) core_ = Converter::to_core(*theirs);
  }
  Converted(const Converted&) = delete;
  ~Converted() {
    if constexpr (!std::is_const_v<Theirs>) {
      if (theirs_ != nullptr) convert_back<Converter>(core_, *theirs_);
    }
  }

  [[nodiscard]] typename Converter::Core* data() { return theirs_ != nullptr ? &core_ : nullptr; }

 private:
  Theirs* theirs_;
  typename Converter::Core core_{};
};

template <typename Converter, typename Theirs>
class ConvertedArray {
 public:
  ConvertedArray(Theirs* theirs, int count)
      : theirs_(theirs, theirs != nullptr ? std::max(count, 0) : 0) {
    for (const auto& item : theirs_) core_.push_back(Converter::to_core(item));
  }
  ConvertedArray(const ConvertedArray&) = delete;
  ~ConvertedArray() {
    if constexpr (!std::is_const_v<Theirs>) {
      for (std::size_t index = 0; index < core_.size(); ++index) {
        convert_back<Converter>(core_[index], theirs_[index]);
      }
    }
  }

  [[nodiscard]] typename Converter::Core* data() {
    return theirs_.data() != nullptr ? core_.data() : nullptr;
  }

 private:
  std::span<Theirs> theirs_;
  boost::container::small_vector<typename Converter::Core, 64> core_;
};

template <typename Converter, typename Theirs>
ConvertedArray<Converter, Theirs> convert(Theirs* theirs, int count) {
  return {theirs, count};
}

// A string for which Open MPI's programs leave less room than we may need.
class ShortString {
 public:
  // `length` may be null.
  ShortString(char* text, int room, int* length) : text_(text), room_(room), length_(length) {}
  ShortString(const ShortString&) = delete;
  ~ShortString();

  [[nodiscard]] char* data() { return text_ != nullptr ? buffer_.data() : nullptr; }

 private:
  char* text_;
  int room_;
  int* length_;
  std::array<char, MPI_MAX_LIBRARY_VERSION_STRING> buffer_{};
};

// For an address that is only a number, and so is never MPI_IN_PLACE.
template <typename Void>
Void* to_location(Void* location) {
  return fortran::in_shared_block(location) == &mpi_fortran_bottom_ ? MPI_BOTTOM : location;
}

template <typename Void>
Void* to_buffer(Void* buffer) {
  buffer = fortran::in_shared_block(buffer);
  if (buffer == reinterpret_cast<void*>(1) || buffer == &mpi_fortran_in_place_) return MPI_IN_PLACE;
  return to_location(buffer);
}

template <typename Int>
Int* to_array(Int* array) {
  array = fortran::in_shared_block(array);
  if (array == reinterpret_cast<int*>(2) || array == &mpi_fortran_unweighted_)
    return MPI_UNWEIGHTED;
  if (array == reinterpret_cast<int*>(3) || array == &mpi_fortran_weights_empty_) {
    return MPI_WEIGHTS_EMPTY;
  }
  return array == &mpi_fortran_errcodes_ignore_ ? MPI_ERRCODES_IGNORE : array;
}

template <typename Theirs>
Theirs* unless_ignored(Theirs* status) {
  status = fortran::in_shared_block(status);
  const bool ignored =
      status == &mpi_fortran_status_ignore_ || status == &mpi_fortran_statuses_ignore_;
  return ignored ? nullptr : status;
}

// MPI_Comm_split_type, for Open MPI's `type`.
[[nodiscard]] int split_by_type(MPI_Comm comm, int type, int key, MPI_Info info, MPI_Comm* newcomm);

// The lengths of an Alltoallw's arrays.
[[nodiscard]] int count_peers(MPI_Comm comm);
[[nodiscard]] int count_neighbors(MPI_Comm comm, bool outgoing);

// Makes the indices that a Fortran call has written count from one. `error` is Open MPI's code.
void count_from_one(int* indices, int count, int error);

}  // namespace tocsin::open_mpi
