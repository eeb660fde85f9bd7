/* A plugin that opens, calls and closes another. */
#include <dlfcn.h>
#include <stddef.h>

int library_build(void) {
  void* plugin = dlopen("./plugin.so", RTLD_NOW);
  int (*build)(void) = NULL;
  *(void**)&build = dlsym(plugin, "library_build");
  const int result = build();
  dlclose(plugin);
  return result;
}
