// An operation bound to the datatype that it combines.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "messaging/datatypes/buffer.hpp"

namespace tocsin::messaging {

enum class Operator : std::uint8_t {
  maximum,
  minimum,
  sum,
  product,
  logical_and,
  logical_or,
  logical_xor,
  bitwise_and,
  bitwise_or,
  bitwise_xor,
  maximum_location,
  minimum_location,
};

class Reduction {
 public:
  // Sets `right[i]` to `left[i] op right[i]`, as MPI's user functions do.
  using UserFunction = std::function<void(const void* left, void* right, std::size_t count)>;
  using Kernel = void (*)(const void* left, const void* right, void* result, std::size_t count);

  Reduction() = default;
  Reduction(UserFunction function, bool commutative)
      : function_(std::move(function)), commutative_(commutative) {}

  // Empty if MPI does not define `op` for `type`.
  [[nodiscard]] static std::optional<Reduction> of(Operator op, const Datatype& type);

  [[nodiscard]] bool commutative() const { return commutative_; }
  [[nodiscard]] bool is_predefined() const { return kernel_ != nullptr; }
  [[nodiscard]] bool is_user_defined() const { return function_ != nullptr; }

  // Sets `result[i]` to `left[i] op right[i]`. The operands have the result's count and type, and
  // either may alias it. If `left` does, a user-defined operation also overwrites `right`.
  void combine(const void* left, const void* right, Buffer result) const {
    if (kernel_ != nullptr) {
      kernel_(left, right, result.base, result.count);
    } else {
      call_user(left, right, result);
    }
  }

 private:
  explicit Reduction(Kernel kernel) : kernel_(kernel) {}

  void call_user(const void* left, const void* right, Buffer result) const;

  Kernel kernel_ = nullptr;
  UserFunction function_;
  bool commutative_ = true;
};

}  // namespace tocsin::messaging
