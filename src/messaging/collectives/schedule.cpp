#include "messaging/collectives/schedule.hpp"

#include <algorithm>
#include <utility>

namespace tocsin::messaging::collectives {

Buffer Schedule::scratch_like(ConstBuffer model) {
  const Datatype& type = *model.type;
  if (model.count == 0) return {nullptr, 0, &type};
  // A user-defined operation may assign whole structs, padding included, so allocate the full
  // extent. The exception is data that lies outside the type's bounds, as with absolute addresses.
  Bounds item = type.true_bounds();
  if (type.bounds().lower <= item.lower && item.upper <= type.bounds().upper) item = type.bounds();

  const std::ptrdiff_t last = static_cast<std::ptrdiff_t>(model.count - 1) * type.extent();
  // Rounded down so that the base is aligned, as an application buffer would be.
  const std::ptrdiff_t lower = (item.lower + std::min<std::ptrdiff_t>(last, 0)) &
                               -static_cast<std::ptrdiff_t>(Scratch::alignment);
  const std::ptrdiff_t upper = item.upper + std::max<std::ptrdiff_t>(last, 0);
  return {displaced(scratch_.take(static_cast<std::size_t>(upper - lower)), -lower), model.count,
          &type};
}

bool Schedule::extend() {
  if (!continuation_) return false;
  wait();  // For a later run of a persistent collective, which finds all the steps in place.
  std::exchange(continuation_, nullptr)(*this);
  return true;
}

void Schedule::clear() {
  steps_.clear();
  exchanges_.clear();
  types_.clear();
  reduction_ = {};
  sharing_ = {};
  whole_ = {};
  exact_ = whole_.with(0);
  continuation_ = nullptr;
  scratch_.clear();
}

}  // namespace tocsin::messaging::collectives
