#include "messaging/datatypes/encoding.hpp"

#include <unordered_map>
#include <utility>

namespace tocsin::messaging {
namespace {

struct EncodedRun {
  std::size_t item = 0;  // The index of an earlier EncodedType.
  std::ptrdiff_t offset = 0;
  std::size_t length = 0;
  std::size_t blocks = 0;
  std::ptrdiff_t stride = 0;

  static auto fields(auto& self) {
    return std::tie(self.item, self.offset, self.length, self.blocks, self.stride);
  }
};

struct EncodedType {
  std::optional<Predefined> name;
  Bounds bounds;
  std::vector<EncodedRun> runs;

  static auto fields(auto& self) {
    return std::tie(self.name, self.bounds.lower, self.bounds.upper, self.runs);
  }
};

// Lists each distinct type once, after the types that it is made of.
struct Encoder {
  std::size_t add(const Datatype& type) {
    if (const auto known = indexes.find(&type); known != indexes.end()) return known->second;
    EncodedType encoded{type.name(), type.bounds(), {}};
    for (const TypeRun& run : type.name() ? std::span<const TypeRun>() : type.runs()) {
      encoded.runs.push_back({add(*run.item), run.offset, run.length, run.blocks, run.stride});
    }
    types.push_back(std::move(encoded));
    return indexes[&type] = types.size() - 1;
  }

  std::vector<EncodedType> types;
  std::unordered_map<const Datatype*, std::size_t> indexes;
};

DatatypeRef rebuild(const EncodedType& encoded, const std::vector<DatatypeRef>& earlier) {
  if (encoded.name) return predefined(*encoded.name).share();
  std::vector<TypeRun> runs;
  runs.reserve(encoded.runs.size());
  for (const EncodedRun& run : encoded.runs) {
    runs.push_back({earlier.at(run.item), run.offset, run.length, run.blocks, run.stride});
  }
  auto type = std::make_shared<const Datatype>(std::move(runs), Datatype::Padding::none);
  const Bounds natural = type->bounds();
  if (natural.lower == encoded.bounds.lower && natural.upper == encoded.bounds.upper) return type;
  return std::make_shared<const Datatype>(*type, encoded.bounds);
}

}  // namespace

Bytes encode_datatype(const Datatype& type) {
  Encoder encoder;
  encoder.add(type);
  return wire::encode(encoder.types);
}

DatatypeRef decode_datatype(ByteView bytes) {
  const auto encoded = wire::decode<std::vector<EncodedType>>(bytes).value();
  std::vector<DatatypeRef> types;
  types.reserve(encoded.size());
  for (const EncodedType& type : encoded) types.push_back(rebuild(type, types));
  return types.back();
}

}  // namespace tocsin::messaging
