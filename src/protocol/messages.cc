#include "protocol/messages.h"

#include <fmt/format.h>

#include "protocol/crypto.h"

namespace spillway {
namespace {

constexpr size_t kIdOffset = sizeof(Name) - sizeof(VolumeId);
constexpr size_t kKeyOffset = kIdOffset - sizeof(PublicKey);

Name after_first_zero(const Name& name) {
  const auto* const zero = std::ranges::find(name.text, '\0');
  return zero == name.text.end() ? Name() : Name::from({zero + 1, name.text.end()});
}

}  // namespace

Name Name::from(std::string_view source) {
  Name name;
  source.copy(name.text.data(), name.text.size());
  return name;
}

Name Name::of_volume(std::string_view volume, std::string_view host, VolumeId id,
                     const PublicKey& key) {
  constexpr size_t kRoom = sizeof(Name) / 2;
  const Digest hash = derive(Digest{}, "host", {std::as_bytes(std::span(host))});
  const std::string shortened = fmt::format("{}{:016x}", host.substr(0, kRoom - 16),
                                            decode<uint64_t>(Bytes(hash).first(8)).value());
  host = host.size() > kRoom ? shortened : host;
  const bool has_key = key != PublicKey{};
  const size_t room_left =
      (has_key ? kKeyOffset : kIdOffset) - host.size() - 2;  // Each name ends in a zero.
  volume = volume.substr(0, std::min(volume.find('\0'), room_left));
  Name name = from(std::string(volume) + '\0' + std::string(host));
  if (has_key) {
    std::memcpy(&name.text[kKeyOffset], &key, sizeof key);
  }
  std::memcpy(&name.text[kIdOffset], &id, sizeof id);
  return name;
}

VolumeId Name::id_part() const {
  return decode<VolumeId>(bytes_of(text).last(sizeof(VolumeId))).value();
}

PublicKey Name::key_part() const {
  const bool do_names_leave_room = std::ranges::count(std::span(text).first(kKeyOffset), '\0') >= 2;
  return do_names_leave_room
             ? decode<PublicKey>(bytes_of(text).subspan(kKeyOffset, sizeof(PublicKey))).value()
             : PublicKey{};
}

Name Name::host_part() const {
  return after_first_zero(*this);
}

std::string Name::printable() const {
  std::string result(text.begin(), std::ranges::find(text, '\0'));
  std::ranges::replace_if(
      result, [](char letter) { return letter < ' ' || letter > '~'; }, '?');
  return result;
}

std::string Name::escaped() const {
  std::string result;
  for (const char letter : std::string_view(text.begin(), std::ranges::find(text, '\0'))) {
    const bool is_plain = letter >= ' ' && letter <= '~' && letter != '\\';
    result += is_plain ? std::string(1, letter)
                       : fmt::format("\\x{:02x}", static_cast<unsigned char>(letter));
  }
  return result;
}

Welcome Welcome::from(const Site& site) {
  return {Name::from(site.host), Name::from(site.rack + '\0' + site.zone)};
}

Site Welcome::site() const {
  return {host.escaped(), rack.escaped(), after_first_zero(rack).escaped()};
}

}  // namespace spillway
