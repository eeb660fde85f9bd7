// What Tocsin keeps in the job's --checkpoint-dir (launch/checkpoint_folder.hpp). The job's
// listings leave that out, or a program that tidies up would remove its own checkpoints.
#pragma once

#include <string>
#include <string_view>

namespace tocsin::snapshot::files {

// The tracer calls it once, at its start. `folder` is empty if the job has none.
void hide_store_entries_of(const std::string& folder);

// `folder` is a resolved path.
[[nodiscard]] bool is_hidden_store_entry(const std::string& folder, std::string_view name);

}  // namespace tocsin::snapshot::files
