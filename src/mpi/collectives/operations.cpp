#include "mpi/collectives/operations.hpp"

#include <algorithm>
#include <climits>
#include <memory>
#include <variant>

#include "mpi/calls/collectives.hpp"
#include "mpi/datatypes/handles.hpp"
#include "mpi/entry/adapters.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/enter.hpp"
#include "mpi/entry/handle_table.hpp"
#include "mpi/environment/process.hpp"

namespace tocsin::mpi {
namespace {

using messaging::Operator;
using messaging::Reduction;

struct NamedOperation {
  MPI_Op handle;
  const char* name;
  Operator op;
};

constexpr NamedOperation named_operations[] = {
    {MPI_SUM, "MPI_SUM", Operator::sum},
    {MPI_MAX, "MPI_MAX", Operator::maximum},
    {MPI_MIN, "MPI_MIN", Operator::minimum},
    {MPI_PROD, "MPI_PROD", Operator::product},
    {MPI_LAND, "MPI_LAND", Operator::logical_and},
    {MPI_LOR, "MPI_LOR", Operator::logical_or},
    {MPI_LXOR, "MPI_LXOR", Operator::logical_xor},
    {MPI_BAND, "MPI_BAND", Operator::bitwise_and},
    {MPI_BOR, "MPI_BOR", Operator::bitwise_or},
    {MPI_BXOR, "MPI_BXOR", Operator::bitwise_xor},
    {MPI_MAXLOC, "MPI_MAXLOC", Operator::maximum_location},
    {MPI_MINLOC, "MPI_MINLOC", Operator::minimum_location},
};

const NamedOperation* find_named(MPI_Op op) {
  const auto* found = std::ranges::find(named_operations, op, &NamedOperation::handle);
  return found == std::end(named_operations) ? nullptr : found;
}

bool is_one_sided(MPI_Op op) { return op == MPI_REPLACE || op == MPI_NO_OP; }

struct UserOperation {
  std::variant<MPI_User_function*, MPI_User_function_c*> function;
  bool commutative;
  OperationAdapter* adapter = nullptr;
};

constinit HandleTable<std::unique_ptr<UserOperation>> user_operations(MPI_OP_NULL, MPI_ERR_OP,
                                                                      "an operation");

Reduction bind(const UserOperation& operation, MPI_Datatype datatype) {
  const TypeObject& type = to_type_object(datatype, "datatype");
  const auto call = [operation, datatype, hold = type.hold, extent = type.layout().extent()](
                        const void* left, void* right, std::size_t count) {
    const auto apply = [&](auto* function, auto items) {
      auto* const in = const_cast<void*>(left);
      MPI_Datatype type_argument = datatype;
      if (operation.adapter == nullptr) return function(in, right, &items, &type_argument);
      operation.adapter(reinterpret_cast<AnyFunction>(function), in, right, &items, datatype);
    };
    if (const auto* large = std::get_if<MPI_User_function_c*>(&operation.function)) {
      if (count > 0) apply(*large, static_cast<MPI_Count>(count));
      return;
    }
    while (count > 0) {
      const int items = static_cast<int>(std::min<std::size_t>(count, INT_MAX));
      apply(std::get<MPI_User_function*>(operation.function), items);
      left = messaging::displaced(left, items * extent);
      right = messaging::displaced(right, items * extent);
      count -= items;
    }
  };
  const auto unlocked = [call](const void* left, void* right, std::size_t count) {
    engine().call_program([&] { call(left, right, count); });
  };
  return {unlocked, operation.commutative};
}

}  // namespace

Reduction to_reduction(MPI_Op op, MPI_Datatype datatype) {
  const messaging::Datatype& type = to_datatype(datatype, "datatype");
  if (const NamedOperation* named = find_named(op)) {
    if (auto reduction = Reduction::of(named->op, type)) return *std::move(reduction);
    reject(MPI_ERR_OP, "op is {}, which is not defined for {}", named->name,
           type.name() ? to_type_object(datatype, "datatype").name : "a derived datatype");
  }
  if (is_one_sided(op)) reject(MPI_ERR_OP, "op is only for one-sided communication");
  return bind(*user_operations.at(op, "op"), datatype);
}

std::optional<Operator> find_operator(MPI_Op op) {
  const NamedOperation* named = find_named(op);
  return named != nullptr ? std::optional(named->op) : std::nullopt;
}

void op_create(MPI_User_function* function, int commute, MPI_Op& op) {
  op = user_operations.add(
      std::make_unique<UserOperation>(UserOperation{not_null(function, "user_fn"), commute != 0}));
}

void op_create_c(MPI_User_function_c* function, int commute, MPI_Op& op) {
  op = user_operations.add(
      std::make_unique<UserOperation>(UserOperation{not_null(function, "user_fn"), commute != 0}));
}

int tocsin_adapt_operation(MPI_Op op, OperationAdapter* adapter) {
  return enter<When::running>("MPI_Op_create", MPI_COMM_NULL, [&] {
    user_operations.at(op, "op")->adapter = adapter;
    return Result();
  });
}

void op_free(MPI_Op& op) {
  if (find_named(op) != nullptr || is_one_sided(op)) {
    reject(MPI_ERR_OP, "op is predefined, and cannot be freed");
  }
  user_operations.remove(op, "op");
}

void op_commutative(MPI_Op op, int& commute) {
  commute =
      find_named(op) != nullptr || (!is_one_sided(op) && user_operations.at(op, "op")->commutative);
}

}  // namespace tocsin::mpi
