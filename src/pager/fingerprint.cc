#include "pager/fingerprint.h"

#include <openssl/evp.h>
#include <openssl/rand.h>

#include <cstring>
#include <memory>

#include "base/check.h"
#include "base/size.h"

namespace spillway::pager {
namespace {

using Key = std::array<unsigned char, 32>;
using Context = std::unique_ptr<EVP_MAC_CTX, decltype(&EVP_MAC_CTX_free)>;

Key random_key() {
  Key key;
  CHECK(RAND_bytes(key.data(), key.size()) == 1);
  return key;
}

Context new_context() {
  EVP_MAC* algorithm = EVP_MAC_fetch(nullptr, "POLY1305", nullptr);
  CHECK(algorithm != nullptr);
  Context context(EVP_MAC_CTX_new(algorithm), EVP_MAC_CTX_free);
  EVP_MAC_free(algorithm);
  return context;
}

}  // namespace

// One key for every page is safe only because no fingerprint is ever shown to anybody.
Fingerprint fingerprint_of(const std::byte* page) {
  static const Key key = random_key();
  thread_local const Context context = new_context();
  Fingerprint result;
  size_t length = 0;
  CHECK(EVP_MAC_init(context.get(), key.data(), key.size(), nullptr) == 1 &&
        EVP_MAC_update(context.get(), reinterpret_cast<const unsigned char*>(page), kPageSize) ==
            1 &&
        EVP_MAC_final(context.get(), reinterpret_cast<unsigned char*>(result.data()), &length,
                      sizeof result) == 1);
  return result;
}

bool is_all_zeros(const std::byte* page) {
  return page[0] == std::byte{0} && std::memcmp(page, page + 1, kPageSize - 1) == 0;
}

}  // namespace spillway::pager
