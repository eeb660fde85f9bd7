#include "mpi/files/representation.hpp"

#include <algorithm>
#include <deque>
#include <utility>

#include "messaging/datatypes/external32.hpp"
#include "mpi/calls/files.hpp"
#include "mpi/datatypes/layouts.hpp"
#include "mpi/entry/arguments.hpp"
#include "mpi/entry/text.hpp"

namespace tocsin::mpi {
namespace {

std::deque<Representation>& representations() {
  static auto& all = *new std::deque<Representation>{
      {.name = "native"}, {.name = "internal"}, {.name = "external32", .is_external32 = true}};
  return all;
}

void check_conversion(int code) {
  if (code != MPI_SUCCESS) reject(MPI_ERR_CONVERSION, "the program's function returned {}", code);
}

// A conversion function is given the number of predefined items.
MPI_Count count_scalars(const messaging::Datatype& type, std::size_t size) {
  return static_cast<MPI_Count>(type.scalars_in(size).value_or(0));
}

using Conversion = std::function<MPI_Datarep_conversion_function_c>;

Conversion with_large_count(MPI_Datarep_conversion_function* convert) {
  if (convert == nullptr) return nullptr;
  return [convert](void* memory, MPI_Datatype datatype, MPI_Count count, void* file,
                   MPI_Offset position, void* state) {
    if (count > INT32_MAX) reject(MPI_ERR_COUNT, "{} items are too many for one conversion", count);
    return convert(memory, datatype, static_cast<int>(count), file, position, state);
  };
}

void add_representation(std::string_view datarep, Conversion read, Conversion write,
                        MPI_Datarep_extent_function* extent, void* state) {
  if (datarep.empty() || datarep.size() >= MPI_MAX_DATAREP_STRING) {
    reject(MPI_ERR_ARG, "datarep must have from 1 to {} characters", MPI_MAX_DATAREP_STRING - 1);
  }
  if (std::ranges::count(representations(), datarep, &Representation::name) > 0) {
    reject(MPI_ERR_DUP_DATAREP, "datarep is \"{}\"", datarep);
  }
  representations().push_back({std::string(datarep), false, std::move(read), std::move(write),
                               not_null(extent, "dtype_file_extent_fn"), state});
}

}  // namespace

std::int64_t Representation::size_of(const TypeContents& type) const {
  const auto in_memory = static_cast<std::int64_t>(type.layout->size());
  if (is_external32) return static_cast<std::int64_t>(external32_size(*type.layout));
  if (extent == nullptr || in_memory == 0) return in_memory;
  if (type.permanent_handle != MPI_DATATYPE_NULL) {
    MPI_Aint size = 0;
    check_conversion(extent(type.permanent_handle, &size, state));
    return size;
  }
  // Only a struct has several components, and its block lengths follow its count.
  if (type.components.size() == 1) {
    const TypeContents& item = *type.components.front();
    return in_memory / static_cast<std::int64_t>(item.layout->size()) * size_of(item);
  }
  std::int64_t size = 0;
  for (std::size_t index = 0; index < type.components.size(); ++index) {
    size += type.integers[index + 1] * size_of(*type.components[index]);
  }
  return size;
}

messaging::DatatypeRef Representation::layout_of(const TypeContents& type) const {
  if (is_native()) return type.layout;
  if (type.permanent_handle == MPI_DATATYPE_NULL) {
    std::vector<messaging::DatatypeRef> items;
    items.reserve(type.components.size());
    for (const auto& component : type.components) items.push_back(layout_of(*component));
    return lay_out(type, items);
  }
  if (type.layout->size() == 0) return type.layout;  // MPI_LB or MPI_UB.
  // Nothing in a file is aligned.
  const messaging::TypeRun bytes{.item = predefined(messaging::Predefined::byte).share(),
                                 .length = static_cast<std::size_t>(size_of(type))};
  return std::make_shared<messaging::Datatype>(std::vector{bytes},
                                               messaging::Datatype::Padding::none);
}

std::size_t Representation::size_in_memory(const TypeContents& type, std::int64_t in_file) const {
  const std::int64_t item_size = size_of(type);
  if (item_size == 0) return 0;
  std::size_t size = in_file / item_size * type.layout->size();
  in_file %= item_size;
  if (type.permanent_handle != MPI_DATATYPE_NULL) {
    if (!is_external32 || type.layout->runs().empty()) return size;
    // The value of a pair, such as MPI_2INT, may be there without its index.
    const messaging::Datatype& value = *type.layout->runs().front().item;
    return std::cmp_less(in_file, external32_size(value)) ? size : size + value.size();
  }
  if (type.components.size() == 1) return size + size_in_memory(*type.components.front(), in_file);
  for (std::size_t index = 0; in_file > 0; ++index) {
    const TypeContents& member = *type.components[index];
    const std::int64_t taken = std::min(in_file, type.integers[index + 1] * size_of(member));
    size += size_in_memory(member, taken);
    in_file -= taken;
  }
  return size;
}

void Representation::encode(messaging::ConstBuffer from, MPI_Datatype datatype,
                            std::span<std::byte> to) const {
  if (is_external32) return pack_external32(from, to.data());
  if (write_conversion == nullptr) return pack(from, to);
  check_conversion(write_conversion(const_cast<void*>(from.base), datatype,
                                    count_scalars(*from.type, from.size()), to.data(), 0, state));
}

void Representation::decode(std::span<std::byte> from, messaging::Buffer to, MPI_Datatype datatype,
                            std::size_t size) const {
  if (is_external32) return unpack_external32(from.data(), to, size);
  if (read_conversion == nullptr) return unpack(from.first(std::min(size, from.size())), to);
  check_conversion(
      read_conversion(to.base, datatype, count_scalars(*to.type, size), from.data(), 0, state));
}

const Representation& find_representation(std::string_view name) {
  // Other implementations take these names in capitals too.
  const auto found = std::ranges::find_if(representations(), [&](const Representation& each) {
    return each.name == name || (each.extent == nullptr && equals_ignoring_case(each.name, name));
  });
  if (found == representations().end()) {
    reject(MPI_ERR_UNSUPPORTED_DATAREP, "datarep is \"{}\", which has not been registered", name);
  }
  return *found;
}

void register_datarep(std::string_view datarep, MPI_Datarep_conversion_function* read,
                      MPI_Datarep_conversion_function* write, MPI_Datarep_extent_function* extent,
                      void* state) {
  add_representation(datarep, with_large_count(read), with_large_count(write), extent, state);
}

void register_datarep_c(std::string_view datarep, MPI_Datarep_conversion_function_c* read,
                        MPI_Datarep_conversion_function_c* write,
                        MPI_Datarep_extent_function* extent, void* state) {
  add_representation(datarep, read, write, extent, state);
}

}  // namespace tocsin::mpi
