#include "protocol/messages.h"

#include <fmt/format.h>

namespace spillway {

Name Name::from(std::string_view source) {
  Name name;
  source.copy(name.text.data(), name.text.size());
  return name;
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

}  // namespace spillway
