// Reduction operations and error handlers get handles, which have to be converted on the way back.
// MPI passes them no state, so each of the program's functions needs an adapter of its own.
#pragma once

#include <array>
#include <atomic>
#include <cstddef>
#include <cstdio>
#include <utility>

#include "front_end/converters.hpp"
#include "front_end/core.hpp"
#include "front_end/pending_handler.hpp"

namespace tocsin::front_end {

// `Adapter::call<index>` adapts the function that has that index here. Adapters are never released,
// but a function that is given again gets the one that it had.
template <typename Adapter, std::size_t count>
class Adapters {
 public:
  static auto adapt(Function function) {
    static constexpr auto adapters = []<std::size_t... indices>(std::index_sequence<indices...>) {
      return std::array{&Adapter::template call<indices>...};
    }(std::make_index_sequence<count>());
    using Adapted = typename decltype(adapters)::value_type;
    if (function == nullptr) return Adapted();
    for (std::size_t index = 0; index < count; ++index) {
      Function found = nullptr;
      if (functions[index].compare_exchange_strong(found, function) || found == function) {
        return adapters[index];
      }
    }
    std::fprintf(stderr, "tocsin: a program built for %s may have only %zu %s\n", interface_name,
                 count, Adapter::what);
    core::Abort(MPI_COMM_WORLD, MPI_ERR_OTHER);
    return Adapted();
  }

  static inline std::array<std::atomic<Function>, count> functions{};
};

template <typename Converter, typename Count>
struct OperationAdapter {
  using Table = Adapters<OperationAdapter, 256>;
  static constexpr const char* what = "different reduction functions";

  template <std::size_t index>
  static void call(void* in, void* inout, Count* count, MPI_Datatype* datatype) {
    forward(Table::functions[index], in, inout, count, *datatype);
  }
  [[gnu::noinline]] static void forward(Function function, void* in, void* inout, Count* count,
                                        MPI_Datatype datatype) {
    auto theirs = Converter::from_core(datatype);
    reinterpret_cast<void (*)(void*, void*, Count*, decltype(&theirs))>(function)(in, inout, count,
                                                                                  &theirs);
  }
};

template <typename Converter>
struct HandlerAdapter {
  using Table = Adapters<HandlerAdapter, 32>;
  static constexpr const char* what = "different error handlers of one kind";

  using Owner = typename Converter::Core;

  template <std::size_t index>
  static void call(Owner* owner, int* code, ...) {
    pending_handler = {forward, Table::functions[index], *owner, *code};
  }
  static void forward(const PendingHandler& handler) {
    auto theirs = Converter::from_core(std::get<Owner>(handler.owner));
    int code = Error::from_core(handler.code);
    // Open MPI passes the call's name and a null pointer too, and some handlers print the name.
    reinterpret_cast<void (*)(decltype(&theirs), int*, ...)>(handler.function)(
        &theirs, &code, "an MPI call", nullptr);
  }
};

template <typename Converter, typename Count>
auto adapt_operation(Function function) {
  return OperationAdapter<Converter, Count>::Table::adapt(function);
}

template <typename Converter>
auto adapt_handler(Function function) {
  return HandlerAdapter<Converter>::Table::adapt(function);
}

}  // namespace tocsin::front_end
