#include "messaging/datatypes/external32.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <type_traits>

#include "messaging/datatypes/scalar.hpp"

namespace tocsin::messaging {
namespace {

static_assert(std::endian::native == std::endian::little);

// The format of a scalar, which is one number, or two if it is complex.
struct Format {
  std::size_t numbers;
  std::size_t width;
  std::size_t portable_width;
  bool is_signed;
  bool is_long_double;
};

Format format_of(const Datatype& scalar) {
  return with_scalar(*scalar.name(), []<typename S>(S) {
    using Value = typename S::Value;
    const std::size_t numbers = S::family == Family::complex ? 2 : 1;
    return Format{
        numbers, sizeof(Value) / numbers, S::portable_size / numbers, std::is_signed_v<Value>,
        std::is_same_v<Value, long double> || std::is_same_v<Value, std::complex<long double>>};
  });
}

template <typename Visit>
void each_number(TypedMemory<std::byte> items, const Visit& visit) {
  const Datatype& type = *items.type;
  if (type.size() == 0) return;
  if (type.runs().empty()) {
    const Format format = format_of(type);
    for (std::size_t index = 0; index < items.count * format.numbers; ++index) {
      visit(items.base + index * format.width, format);
    }
    return;
  }
  for (std::size_t index = 0; index < items.count; ++index, items = items.slice(1, items.count)) {
    for (const TypeRun& run : type.runs()) {
      std::byte* block = displaced(items.base, run.offset);
      for (std::size_t left = run.blocks; left > 0; --left, block = displaced(block, run.stride)) {
        each_number({block, run.length, run.item.get()}, visit);
      }
    }
  }
}

template <typename From, typename To>
void convert(const std::byte* from, std::byte* to) {
  From value;
  std::memcpy(&value, from, sizeof value);
  To converted{};
  std::memset(&converted, 0, sizeof converted);  // A long double has padding.
  converted = static_cast<To>(value);
  std::memcpy(to, &converted, sizeof converted);
}

}  // namespace

std::size_t external32_size(const Datatype& type) {
  if (type.size() == 0) return 0;
  if (type.runs().empty()) return format_of(type).numbers * format_of(type).portable_width;
  std::size_t size = 0;
  for (const TypeRun& run : type.runs())
    size += run.blocks * run.length * external32_size(*run.item);
  return size;
}

void pack_external32(ConstBuffer from, std::byte* to) {
  each_number({static_cast<std::byte*>(const_cast<void*>(from.base)), from.count, from.type},
              [&](const std::byte* number, const Format& format) {
                std::byte quadruple[sizeof(__float128)];
                if (format.is_long_double) {
                  convert<long double, __float128>(number, quadruple);
                  number = quadruple;
                }
                to = std::reverse_copy(number, number + format.portable_width, to);
              });
}

void unpack_external32(const std::byte* from, Buffer to, std::size_t size_max) {
  each_number({static_cast<std::byte*>(to.base), to.count, to.type},
              [&](std::byte* number, const Format& format) {
                if (size_max == 0) return;
                size_max -= std::min(size_max, format.width);
                const bool negative = format.is_signed && from[0] >= std::byte{0x80};
                std::fill_n(number, format.width, negative ? std::byte{0xff} : std::byte{0});
                std::reverse_copy(from, from + format.portable_width, number);
                from += format.portable_width;
                if (format.is_long_double) convert<__float128, long double>(number, number);
              });
}

}  // namespace tocsin::messaging
