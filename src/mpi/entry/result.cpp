#include "mpi/entry/result.hpp"

namespace tocsin::mpi {

void throw_failure(int code, fmt::string_view format, fmt::format_args values) {
  throw Failure{.code = code, .detail = fmt::vformat(format, values)};
}

}  // namespace tocsin::mpi
