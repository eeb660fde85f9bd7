#pragma once

#include <memory>
#include <utility>

namespace tocsin {

// A member of an object that hands out callbacks which may outlive it, on one thread.
class Lifetime {
 public:
  // The result calls `callback` only while this Lifetime exists.
  template <typename Callback>
  [[nodiscard]] auto guard(Callback callback) const {
    return [alive = std::weak_ptr(token_), callback = std::move(callback)](auto&&... arguments) {
      if (!alive.expired()) callback(std::forward<decltype(arguments)>(arguments)...);
    };
  }

 private:
  std::shared_ptr<bool> token_ = std::make_shared<bool>();
};

}  // namespace tocsin
