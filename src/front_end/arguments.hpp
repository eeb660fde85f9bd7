// Arguments that are passed by address. Each class holds our form of one for the length of a call,
// and its destructor converts back what the call may have written.
#pragma once

#include <algorithm>
#include <array>
#include <boost/container/small_vector.hpp>
#include <span>
#include <type_traits>

#include "front_end/converters.hpp"
#include "front_end/core.hpp"

namespace tocsin::front_end {

template <typename Converter>
void convert_back(const Converter& converter, typename Converter::Core ours,
                  typename Converter::Theirs& theirs) {
  if constexpr (requires { converter.before_replacing(theirs, ours); }) {
    converter.before_replacing(theirs, ours);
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
      if (theirs_ != nullptr) convert_back(converter_, core_, *theirs_);
    }
  }

  [[nodiscard]] typename Converter::Core* data() { return theirs_ != nullptr ? &core_ : nullptr; }

 private:
  [[no_unique_address]] Converter converter_;
  Theirs* theirs_;
  typename Converter::Core core_{};
};

template <typename Converter, typename Theirs>
class ConvertedArray {
 public:
  ConvertedArray(Theirs* theirs, MPI_Count count)
      : theirs_(theirs, theirs != nullptr ? std::max<MPI_Count>(count, 0) : 0) {
    for (const auto& item : theirs_) core_.push_back(Converter::to_core(item));
  }
  ConvertedArray(const ConvertedArray&) = delete;
  ~ConvertedArray() {
    if constexpr (!std::is_const_v<Theirs>) {
      for (std::size_t index = 0; index < core_.size(); ++index) {
        convert_back(converter_, core_[index], theirs_[index]);
      }
    }
  }

  [[nodiscard]] typename Converter::Core* data() {
    return theirs_.data() != nullptr ? core_.data() : nullptr;
  }

 private:
  [[no_unique_address]] Converter converter_;
  std::span<Theirs> theirs_;
  boost::container::small_vector<typename Converter::Core, 64> core_;
};

template <typename Converter, typename Theirs>
ConvertedArray<Converter, Theirs> convert(Theirs* theirs, MPI_Count count) {
  return {theirs, count};
}

// A string for which the other interface's programs leave less room than we may need.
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

// The length of an array that only the root passes.
[[nodiscard]] int count_at_root(MPI_Comm comm, int root, int count);

// The lengths of an Alltoallw's arrays.
[[nodiscard]] int count_peers(MPI_Comm comm);
[[nodiscard]] int count_neighbors(MPI_Comm comm, bool outgoing);

}  // namespace tocsin::front_end
