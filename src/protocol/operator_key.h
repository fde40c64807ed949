#pragma once

// An operator's key, which is kept off the hosts. It has donors delete the slabs of a host that is
// gone, which the cluster's secret cannot.

#include "protocol/messages.h"
#include "protocol/volume_key.h"

namespace spillway {

inline SigningKey operator_key_for(std::string_view secret) {
  return SigningKey(derive(std::as_bytes(std::span(secret)), "operator's key", {}));
}

// An operator's word that one volume of a host is dead. It is relayed as a SignedRelease, with the
// volume's id and zeros in place of its key.
struct OperatorsRelease {
  VolumeId volume;
  std::array<std::byte, sizeof(PublicKey) - sizeof(VolumeId)> zeros{};
  Signature signature;

  // `host` is as a donor knows it: see Tenant::host.
  static SignedRelease by(const SigningKey& key, std::string_view host, VolumeId volume) {
    return std::bit_cast<SignedRelease>(
        OperatorsRelease{.volume = volume, .signature = key.sign(kLabel, statement(host, volume))});
  }
  // None if it is a volume's own.
  static std::optional<OperatorsRelease> in(const SignedRelease& relayed) {
    const auto release = std::bit_cast<OperatorsRelease>(relayed);
    const bool names_volume = release.volume != VolumeId{} && release.zeros == decltype(zeros){};
    return names_volume ? std::optional(release) : std::nullopt;
  }
  bool is_genuine(const PublicKey& key, std::string_view host) const {
    return is_signed_by(key, kLabel, statement(host, volume), signature);
  }

 private:
  static constexpr std::string_view kLabel = "forget volume";

  static std::vector<std::byte> statement(std::string_view host, VolumeId volume) {
    return concatenate({bytes_of(volume), std::as_bytes(std::span(host))});
  }
};

}  // namespace spillway
