// A diverted call (diversion.hpp) takes tens of microseconds, since the tracer has to send the
// thread to the translator. Programs make a few of those calls in their inner loops: a timing table
// reads the processor time around each routine, a logger or a random generator asks for the pid,
// and `realloc` grows a large block by mremap.
//
// So a restored process patches its C library to enter the translator directly for these. The
// seccomp filter stays in place, so a call that is made in any other way is slow, but still right.
#pragma once

namespace tocsin::image {

// Looks up the places to patch. It takes the dynamic linker's lock, so call it before any park.
void locate_frequent_calls();

// Call it in a restored process, before it starts threads. It does nothing if the places were not
// looked up, or if the image had the patches already.
void patch_frequent_calls();

}  // namespace tocsin::image
