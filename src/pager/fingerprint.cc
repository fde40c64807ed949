#include "pager/fingerprint.h"

#include <gcrypt.h>

#include <cstring>

#include "os/system_random.h"
#include "protocol/crypto.h"

namespace spillway::pager {

// One key and nonce for every page is safe only because no fingerprint is ever shown to anybody.
Fingerprint fingerprint_of(const std::byte* page) {
  static const auto key = SystemRandom().draw<std::array<std::byte, 16>>();
  constexpr std::array<std::byte, 12> kNonce{};
  thread_local Mac mac(GCRY_MAC_GMAC_AES, key);
  mac.set_nonce(kNonce);
  mac.add({page, kPageSize});
  Fingerprint result;
  mac.finish(mutable_bytes_of(result));
  return result;
}

bool is_all_zeros(const std::byte* page) {
  return page[0] == std::byte{0} && std::memcmp(page, page + 1, kPageSize - 1) == 0;
}

}  // namespace spillway::pager
