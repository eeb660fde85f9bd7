// The unwinder in libtocsin-family.so finds its tables with this function of glibc 2.35.
#include <dlfcn.h>
#include <link.h>
#include <stddef.h>

#ifdef DLFO_EH_SEGMENT_TYPE

struct Search {
  ElfW(Addr) address;
  void* tables;
};

static int look_in(struct dl_phdr_info* object, [[maybe_unused]] size_t size, void* context) {
  struct Search* search = context;
  int holds_it = 0;
  search->tables = NULL;
  for (int index = 0; index < object->dlpi_phnum; ++index) {
    const ElfW(Phdr)* segment = &object->dlpi_phdr[index];
    const ElfW(Addr) start = object->dlpi_addr + segment->p_vaddr;
    if (segment->p_type == PT_LOAD && search->address - start < segment->p_memsz) holds_it = 1;
    if (segment->p_type == DLFO_EH_SEGMENT_TYPE) search->tables = (void*)start;
  }
  return holds_it;
}

// It fills in only what the unwinder reads.
int _dl_find_object(void* address, struct dl_find_object* result) {
  struct Search search = {.address = (ElfW(Addr))address};
  if (dl_iterate_phdr(look_in, &search) == 0) return -1;
  *result = (struct dl_find_object){.dlfo_eh_frame = search.tables};
  return 0;
}

#endif
