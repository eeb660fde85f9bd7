#pragma once

namespace tocsin::transport {

[[nodiscard]] bool is_loaded(const char* library);

// Call it after libfabric has been unloaded. libibverbs outlasts that, since it never unloads its
// drivers, and they depend on it. It would then take another host's card of the same name for the
// one that it knows, and report the old GUID. So this unloads the drivers. Returns false if
// libibverbs is still loaded, because the program has a use for it too.
[[nodiscard]] bool unload_verbs();

}  // namespace tocsin::transport
