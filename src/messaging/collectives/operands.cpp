#include "messaging/collectives/operands.hpp"

#include <memory>
#include <vector>

#include "messaging/collectives/node_memory.hpp"

namespace tocsin::messaging::collectives {
namespace {

// `operation` for items of the type `packed`. The two buffers have the program's layout, and room
// for all items.
Reduction on_packed_items(const Reduction& operation, const DatatypeRef& packed, Buffer left_items,
                          Buffer right_items) {
  const auto apply = [=](const void* left, void* right, std::size_t count) {
    const Buffer result = right_items.slice(0, count);
    copy({left, count, packed.get()}, left_items.slice(0, count));
    copy({right, count, packed.get()}, result);
    operation.combine(left_items.base, result.base, result);
    copy(result, {right, count, packed.get()});
  };
  return {apply, operation.commutative()};
}

}  // namespace

Operands::Operands(Schedule& schedule, ConstBuffer input, Buffer result)
    : schedule_(schedule), given_result_(result), input_(input), result_(result) {
  const Datatype& type = *input.type;
  const bool may_use_memory =
      schedule.sharing().node_size > 0 || schedule.sharing().is_on_every_node;
  if (!may_use_memory || !schedule.reduction().is_user_defined() || type.is_array() ||
      input.size() == 0 || type.size() > NodeMemory::unit_max) {
    return;
  }
  const TypeRun bytes{.item = predefined(Predefined::byte).share(), .length = type.size()};
  const auto packed = std::make_shared<Datatype>(std::vector{bytes}, Datatype::Padding::none);
  schedule.reduce_with(on_packed_items(schedule.reduction(), packed, schedule.scratch_like(input),
                                       schedule.scratch_like(input)));
  const Buffer packed_input = schedule.scratch_like({nullptr, input.count, packed.get()});
  schedule.copy(input, packed_input);
  input_ = packed_input;
  result_ = schedule.scratch_like({nullptr, result.count, packed.get()});
}

void Operands::deliver() const {
  if (result_.type == given_result_.type) return;
  schedule_.wait();
  schedule_.copy(result_, given_result_);
}

}  // namespace tocsin::messaging::collectives
