#include "mpi/datatypes/handles.hpp"

#include <array>
#include <cstdint>
#include <utility>

#include "mpi/entry/handle_table.hpp"

namespace tocsin::mpi {
namespace {

using enum messaging::Predefined;

struct NamedType {
  MPI_Datatype handle;
  const char* name;
  messaging::Predefined type;
};

constexpr NamedType named_types[] = {
    {MPI_CHAR, "MPI_CHAR", c_char},
    {MPI_SIGNED_CHAR, "MPI_SIGNED_CHAR", c_char},
    {MPI_UNSIGNED_CHAR, "MPI_UNSIGNED_CHAR", byte},
    {MPI_BYTE, "MPI_BYTE", byte},
    {MPI_WCHAR, "MPI_WCHAR", c_wchar},
    {MPI_SHORT, "MPI_SHORT", c_short},
    {MPI_UNSIGNED_SHORT, "MPI_UNSIGNED_SHORT", c_unsigned_short},
    {MPI_INT, "MPI_INT", c_int},
    {MPI_UNSIGNED, "MPI_UNSIGNED", c_unsigned},
    {MPI_LONG, "MPI_LONG", c_long},
    {MPI_UNSIGNED_LONG, "MPI_UNSIGNED_LONG", c_unsigned_long},
    {MPI_FLOAT, "MPI_FLOAT", c_float},
    {MPI_DOUBLE, "MPI_DOUBLE", c_double},
    {MPI_LONG_DOUBLE, "MPI_LONG_DOUBLE", c_long_double},
    {MPI_LONG_LONG_INT, "MPI_LONG_LONG_INT", int64},
    {MPI_UNSIGNED_LONG_LONG, "MPI_UNSIGNED_LONG_LONG", uint64},
    {MPI_PACKED, "MPI_PACKED", packed},
    {MPI_LB, "MPI_LB", lower_bound},
    {MPI_UB, "MPI_UB", upper_bound},
    {MPI_FLOAT_INT, "MPI_FLOAT_INT", float_int},
    {MPI_DOUBLE_INT, "MPI_DOUBLE_INT", double_int},
    {MPI_LONG_INT, "MPI_LONG_INT", long_int},
    {MPI_SHORT_INT, "MPI_SHORT_INT", short_int},
    {MPI_2INT, "MPI_2INT", two_int},
    {MPI_LONG_DOUBLE_INT, "MPI_LONG_DOUBLE_INT", long_double_int},
    {MPI_COMPLEX, "MPI_COMPLEX", c_float_complex},
    {MPI_DOUBLE_COMPLEX, "MPI_DOUBLE_COMPLEX", c_double_complex},
    {MPI_LOGICAL, "MPI_LOGICAL", fortran_logical},
    {MPI_REAL, "MPI_REAL", c_float},
    {MPI_DOUBLE_PRECISION, "MPI_DOUBLE_PRECISION", c_double},
    {MPI_INTEGER, "MPI_INTEGER", c_int},
    {MPI_2INTEGER, "MPI_2INTEGER", two_int},
    {MPI_2REAL, "MPI_2REAL", two_real},
    {MPI_2DOUBLE_PRECISION, "MPI_2DOUBLE_PRECISION", two_double_precision},
    {MPI_CHARACTER, "MPI_CHARACTER", c_char},
    {MPI_REAL4, "MPI_REAL4", c_float},
    {MPI_REAL8, "MPI_REAL8", c_double},
    {MPI_REAL16, "MPI_REAL16", fortran_real16},
    {MPI_COMPLEX8, "MPI_COMPLEX8", c_float_complex},
    {MPI_COMPLEX16, "MPI_COMPLEX16", c_double_complex},
    {MPI_COMPLEX32, "MPI_COMPLEX32", fortran_complex32},
    {MPI_INTEGER1, "MPI_INTEGER1", c_char},
    {MPI_INTEGER2, "MPI_INTEGER2", c_short},
    {MPI_INTEGER4, "MPI_INTEGER4", c_int},
    {MPI_INTEGER8, "MPI_INTEGER8", int64},
    {MPI_INTEGER16, "MPI_INTEGER16", fortran_integer16},
    {MPI_LOGICAL1, "MPI_LOGICAL1", c_bool},
    {MPI_LOGICAL2, "MPI_LOGICAL2", c_short},
    {MPI_LOGICAL4, "MPI_LOGICAL4", fortran_logical},
    {MPI_LOGICAL8, "MPI_LOGICAL8", int64},
    {MPI_LOGICAL16, "MPI_LOGICAL16", fortran_integer16},
    {MPI_INT8_T, "MPI_INT8_T", c_char},
    {MPI_INT16_T, "MPI_INT16_T", c_short},
    {MPI_INT32_T, "MPI_INT32_T", c_int},
    {MPI_INT64_T, "MPI_INT64_T", int64},
    {MPI_UINT8_T, "MPI_UINT8_T", byte},
    {MPI_UINT16_T, "MPI_UINT16_T", c_unsigned_short},
    {MPI_UINT32_T, "MPI_UINT32_T", c_unsigned},
    {MPI_UINT64_T, "MPI_UINT64_T", uint64},
    {MPI_C_BOOL, "MPI_C_BOOL", c_bool},
    {MPI_C_COMPLEX, "MPI_C_COMPLEX", c_float_complex},
    {MPI_C_DOUBLE_COMPLEX, "MPI_C_DOUBLE_COMPLEX", c_double_complex},
    {MPI_C_LONG_DOUBLE_COMPLEX, "MPI_C_LONG_DOUBLE_COMPLEX", c_long_double_complex},
    {MPI_AINT, "MPI_AINT", int64},
    {MPI_OFFSET, "MPI_OFFSET", int64},
    {MPI_COUNT, "MPI_COUNT", int64},
    {MPI_CXX_BOOL, "MPI_CXX_BOOL", c_bool},
    {MPI_CXX_FLOAT_COMPLEX, "MPI_CXX_FLOAT_COMPLEX", c_float_complex},
    {MPI_CXX_DOUBLE_COMPLEX, "MPI_CXX_DOUBLE_COMPLEX", c_double_complex},
    {MPI_CXX_LONG_DOUBLE_COMPLEX, "MPI_CXX_LONG_DOUBLE_COMPLEX", c_long_double_complex},
};

// A table index for a predefined handle. Its low seven bits identify it, except that pair types
// such as MPI_FLOAT_INT are numbered separately and have bit 31 set, which becomes bit 7 of the
// index.
constexpr std::size_t slot_of(MPI_Datatype handle) {
  const auto bits = static_cast<std::uint32_t>(handle);
  return (bits & 0x7f) | (bits >> 31 << 7);
}

class NamedTypes {
 public:
  [[gnu::noinline]] NamedTypes() {  // Inlined, it would slow every look-up.
    for (const auto& [handle, name, type] : named_types) {
      const messaging::Datatype& layout = messaging::predefined(type);
      auto contents = std::make_shared<TypeContents>(
          TypeContents{.layout = layout.share(), .permanent_handle = handle});
      slots_[slot_of(handle)] = {handle,
                                 std::make_unique<TypeObject>(TypeObject{contents, true, name})};
    }
  }

  [[nodiscard]] TypeObject* find(MPI_Datatype handle) const {
    const auto& [expected, object] = slots_[slot_of(handle)];
    return expected == handle ? object.get() : nullptr;
  }

 private:
  std::array<std::pair<MPI_Datatype, std::unique_ptr<TypeObject>>, 256> slots_;
};

constinit HandleTable<std::unique_ptr<TypeObject>> derived(MPI_DATATYPE_NULL, MPI_ERR_TYPE,
                                                           "a datatype");

}  // namespace

TypeObject& to_type_object(MPI_Datatype handle, const char* argument) {
  // Never destroyed: exit handlers may still call MPI.
  static const NamedTypes& named = *new NamedTypes;
  TypeObject* const found = named.find(handle);
  return found != nullptr ? *found : *derived.at(handle, argument);
}

const messaging::Datatype& to_datatype(MPI_Datatype handle, const char* argument) {
  const TypeObject& object = to_type_object(handle, argument);
  if (!object.committed) {
    reject(MPI_ERR_TYPE, "{} has not been committed; call MPI_Type_commit first", argument);
  }
  return object.layout();
}

MPI_Datatype add_datatype(std::shared_ptr<const TypeContents> contents, bool committed) {
  const MPI_Datatype handle =
      derived.add(std::make_unique<TypeObject>(TypeObject{std::move(contents), committed}));
  derived.at(handle, "datatype")->hold.reset(new MPI_Datatype(handle), [](MPI_Datatype* last) {
    derived.remove(*last, "datatype");
    delete last;
  });
  return handle;
}

Result remove_datatype(MPI_Datatype& handle) {
  TypeObject& object = to_type_object(handle, "datatype");
  if (object.contents->permanent_handle != MPI_DATATYPE_NULL) {
    reject(MPI_ERR_TYPE, "datatype is predefined, and cannot be freed");
  }
  if (!object.hold) reject(MPI_ERR_TYPE, "datatype has been freed already");
  if (Result deleted = object.attributes.clear(handle); deleted.failed()) return deleted;
  handle = MPI_DATATYPE_NULL;
  const auto hold = std::move(object.hold);  // Dropping the last hold destroys the object.
  return {};
}

}  // namespace tocsin::mpi
