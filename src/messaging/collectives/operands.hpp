// With a user-defined operation, each rank may lay its items out in its own way. The layout must
// then not select the algorithm, yet only arrays can be combined in shared memory. So a rank whose
// short items have gaps reduces a packed copy, and lays items out again only to call the operation.
#pragma once

#include "messaging/collectives/schedule.hpp"

namespace tocsin::messaging::collectives {

// What an algorithm is given in place of a reduction's input and result.
class Operands {
 public:
  // The schedule must have its reduction. `result` has no items at a rank that gets none.
  Operands(Schedule& schedule, ConstBuffer input, Buffer result);

  [[nodiscard]] ConstBuffer input() const { return input_; }
  [[nodiscard]] Buffer result() const { return result_; }
  // Call it after the algorithm has added its steps.
  void deliver() const;

 private:
  Schedule& schedule_;
  Buffer given_result_;
  ConstBuffer input_;
  Buffer result_;
};

}  // namespace tocsin::messaging::collectives
