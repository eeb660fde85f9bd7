#pragma once

#include <fmt/format.h>
#include <pthread.h>
#include <unistd.h>

#include <cstdlib>
#include <memory>
#include <utility>

#include "base/detached_thread.hpp"
#include "base/error.hpp"

namespace tocsin::messaging {

// A detached thread has no caller to report to, so an Error ends the process.
template <typename Body>
void start_library_thread(const char* name, Body body) {
  start_detached_thread([name, body = std::make_shared<Body>(std::move(body))] {
    pthread_setname_np(pthread_self(), name);
    try {
      (*body)();
    } catch (const Error& error) {
      fmt::print(stderr, "tocsin: {}\n", error.what());
      ::_exit(EXIT_FAILURE);
    }
  });
}

}  // namespace tocsin::messaging
