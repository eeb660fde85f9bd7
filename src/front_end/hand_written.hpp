// What the calls that are not generated have in common.
#pragma once

#include <cstring>
#include <mutex>
#include <set>

#include "front_end/arguments.hpp"
#include "front_end/pending_handler.hpp"

// Declares a function that is exported as PMPI_name and MPI_name. Its body follows.
#define TOCSIN_C_CALL(name, parameters)                                                  \
  int their_##name parameters asm("PMPI_" #name);                                        \
  [[gnu::weak, gnu::alias("PMPI_" #name)]] int weak_##name parameters asm("MPI_" #name); \
  int their_##name parameters

namespace tocsin::front_end {

using CopyFunction = int(void* owner, int keyval, void* state, void* value, void* copy, int* flag);
using DeleteFunction = int(void* owner, int keyval, void* value, void* state);

// Callbacks may run long after their key is freed, so their state is kept until the process ends.
template <typename State>
State* keep(const State& state) {
  static std::mutex mutex;
  static auto& states = *new std::set<State>;
  const std::scoped_lock lock(mutex);
  return const_cast<State*>(&*states.insert(state).first);
}

template <typename State>
bool bytes_precede(const State& left, const State& right) {
  return std::memcmp(&left, &right, sizeof(State)) < 0;
}

// `get` is our function for the kind of owner. The key and the result are the other interface's.
int get_attribute(decltype(core::Comm_get_attr) get, int owner, int keyval, void* value, int* flag);

}  // namespace tocsin::front_end
