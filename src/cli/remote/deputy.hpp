#pragma once

#include "cli/flags.hpp"

namespace tocsin::cli {

// `tocsin deputy INDEX WORDS...` is what ssh or srun starts on each host, where WORDS are the
// launcher's own. It makes the host ready, and runs its nodes once the launcher says so.
[[nodiscard]] int serve_as_deputy(std::string_view index, Words words);

}  // namespace tocsin::cli
