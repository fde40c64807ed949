#include "protocol/messages.h"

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

}  // namespace spillway
