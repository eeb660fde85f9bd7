// Challenge-response authentication of a status client, which is not a node of the job:
//
//   client: a hello, of the size of a node's ConnectRequest, with a nonce
//   agent:  a challenge
//   client: the query
//   agent:  the reply
//
// Every message but the challenge is authenticated, and the last two cover both nonces. So a
// replayed hello gets only a challenge, and an old reply cannot pass for a new one.
#pragma once

#include <array>
#include <optional>

#include "base/wire.hpp"
#include "protocol/links/authenticator.hpp"

namespace tocsin::agent::status {

// Derives a key for the status and its commands alone. The job's key cannot be recovered from it.
[[nodiscard]] Bytes status_key(ByteView job_key);

using Nonce = std::array<std::byte, 16>;

class StatusAuthenticator {
 public:
  enum class Step : std::uint8_t { hello, query, reply };
  struct Session {
    Nonce hello{};
    Nonce challenge{};

    friend bool operator==(const Session&, const Session&) = default;
    static auto fields(auto& self) { return std::tie(self.hello, self.challenge); }
  };

  // The client does not know the job's id, so jobs that share a key file share this key too.
  explicit StatusAuthenticator(ByteView key) : authenticator_(key, JobId{}) {}

  [[nodiscard]] static Nonce draw_nonce();

  [[nodiscard]] Bytes seal_hello(const Nonce& nonce) const;
  [[nodiscard]] std::optional<Nonce> open_hello(ByteView frame) const;

  [[nodiscard]] Bytes seal(Step step, const Session& session, ByteView content) const;
  [[nodiscard]] std::optional<ByteView> open(Step step, const Session& session,
                                             ByteView sealed) const;

 private:
  protocol::Authenticator authenticator_;
};

}  // namespace tocsin::agent::status
