#pragma once

#include <cstdint>

namespace tocsin::messaging {

// A program's array of counts or displacements, whose items have 64 bits in MPI's large-count calls
// and 32 in the others. It owns nothing, and may be null.
class IntegerArray {
 public:
  IntegerArray() = default;
  IntegerArray(const std::int32_t* items) : narrow_(items) {}
  IntegerArray(const std::int64_t* items) : wide_(items) {}

  [[nodiscard]] bool is_null() const { return narrow_ == nullptr && wide_ == nullptr; }
  [[nodiscard]] std::int64_t operator[](int index) const {
    return narrow_ != nullptr ? narrow_[index] : wide_[index];
  }

 private:
  const std::int32_t* narrow_ = nullptr;
  const std::int64_t* wide_ = nullptr;
};

}  // namespace tocsin::messaging
