// One one-sided operation, and its effect on the target's memory.
#pragma once

#include <cstddef>
#include <cstdint>
#include <span>

#include "messaging/datatypes/buffer.hpp"
#include "messaging/datatypes/reduction.hpp"

namespace tocsin::messaging::one_sided {

struct Update {
  enum class Kind : std::uint8_t {
    none,
    replace,
    reduce,
    compare_and_swap,  // The data is the new value, followed by the value to compare with.
  };
  Kind kind = Kind::none;
  Operator op = Operator::sum;  // For `reduce`.
};

// Fetches the target's data into `result`, and then updates it with `data`. A put has no result,
// and a get has no update.
struct Access {
  int rank = 0;
  Buffer target;  // Its base is an address in the target's process.
  Update update;
  ConstBuffer data = buffer_of({});
  Buffer result = writable_buffer_of({});
  bool is_atomic = false;  // With respect to the other atomic accesses.
};

// The one predefined type that `type` is made of, or null if there are several or none.
[[nodiscard]] const Datatype* element_of(const Datatype& type);

// `target` is in this process. The caller keeps other atomic accesses out.
void apply(const Update& update, ByteView data, const Buffer& target);
void perform(const Access& access, const Buffer& target);

}  // namespace tocsin::messaging::one_sided
