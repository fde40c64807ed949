#include "protocol/charter.h"

#include <algorithm>

namespace spillway {
namespace {

constexpr std::string_view kCharterLabel = "charter";

Bytes without_signature(Bytes charter) {
  return charter.first(charter.size() - sizeof(Signature));
}

// One host that was named twice could be counted as two.
bool are_distinct(const std::vector<CharterHost>& hosts) {
  return std::ranges::all_of(hosts, [&](const CharterHost& host) {
    return std::ranges::count(hosts, host.address, &CharterHost::address) == 1 &&
           std::ranges::count(hosts, host.token, &CharterHost::token) == 1;
  });
}

}  // namespace

std::optional<Charter> Charter::from(Bytes bytes) {
  if (bytes.size() < sizeof(Terms) + sizeof(Signature) || bytes.size() > kLargestCharter) {
    return std::nullopt;
  }
  Charter charter{.terms = decode<Terms>(bytes.first(sizeof(Terms))).value(),
                  .signature = decode<Signature>(bytes.last(sizeof(Signature))).value()};
  if (!decode_list(without_signature(bytes).subspan(sizeof(Terms)), charter.hosts) ||
      charter.terms.custody > Custody::kHolders || !are_distinct(charter.hosts)) {
    return std::nullopt;
  }
  return charter;
}

std::vector<std::byte> Charter::to_bytes() const {
  return concatenate({bytes_of(terms), std::as_bytes(std::span(hosts)), signature});
}

void Charter::sign(const SigningKey& key) {
  signature = key.sign(kCharterLabel, without_signature(to_bytes()));
}

bool Charter::is_genuine() const {
  return is_signed_by(volume(), kCharterLabel, without_signature(to_bytes()), signature);
}

bool Charter::is_for_same_stripe(const Charter& other) const {
  return terms.stripe == other.terms.stripe && volume() == other.volume();
}

HostIndex Charter::find(const Token& token, SlabId slab) const {
  const auto host = std::ranges::find(hosts, token, &CharterHost::token);
  return host != hosts.end() && host->slab == slab ? host - hosts.begin() : kNoHost;
}

bool Charter::names(const CharterHost& host) const {
  return std::ranges::find(hosts, host) != hosts.end();
}

Token public_token_for(Bytes credential, const Address& donor) {
  return KeyPair(token_for(credential, donor)).public_key;
}

}  // namespace spillway
