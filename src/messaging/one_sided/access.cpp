#include "messaging/one_sided/access.hpp"

#include <algorithm>
#include <cstring>

namespace tocsin::messaging::one_sided {
namespace {

bool is_aligned(const void* address, const Datatype& element) {
  const std::size_t alignment = std::min(element.size(), alignof(std::max_align_t));
  return reinterpret_cast<std::uintptr_t>(address) % alignment == 0;
}

void reduce(Operator op, ByteView data, const Buffer& target) {
  const Datatype& element = *element_of(*target.type);
  const Reduction reduction = Reduction::of(op, element).value();
  const std::size_t count = data.size() / element.size();
  if (target.contiguous() && element.contiguous(2) && is_aligned(data.data(), element) &&
      is_aligned(target.first_byte(), element)) {
    return reduction.combine(data.data(), target.first_byte(),
                             {target.first_byte(), count, &element});
  }

  // A kernel needs both operands as aligned arrays, in which a pair has its padding.
  Bytes packed(data.size());
  Bytes left(count * element.extent());
  Bytes right(left.size());
  const Buffer result{right.data(), count, &element};
  pack(target, packed);
  unpack(packed, result);
  unpack(data, {left.data(), count, &element});
  reduction.combine(left.data(), right.data(), result);
  pack(result, packed);
  unpack(packed, target);
}

}  // namespace

const Datatype* element_of(const Datatype& type) {
  if (type.name()) return &type;
  const Datatype* element = nullptr;
  for (const TypeRun& run : type.runs()) {
    const Datatype* found = element_of(*run.item);
    if (found == nullptr || (element != nullptr && found->name() != element->name()))
      return nullptr;
    element = found;
  }
  return element;
}

void apply(const Update& update, ByteView data, const Buffer& target) {
  if (data.empty()) return;
  switch (update.kind) {
    case Update::Kind::none:
      return;
    case Update::Kind::replace:
      return unpack(data, target);
    case Update::Kind::reduce:
      return reduce(update.op, data, target);
    case Update::Kind::compare_and_swap:
      if (const std::size_t size = data.size() / 2;
          std::memcmp(target.first_byte(), &data[size], size) == 0) {
        unpack(data.first(size), target);
      }
      return;
  }
}

void perform(const Access& access, const Buffer& target) {
  if (access.result.count > 0) copy(target, access.result);
  if (access.update.kind == Update::Kind::replace) return copy(access.data, target);
  apply(access.update, SendBytes(access.data).bytes(), target);
}

}  // namespace tocsin::messaging::one_sided
