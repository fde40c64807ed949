#pragma once

#include <charconv>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace spillway {

// The pieces between separators, without the empty ones.
std::vector<std::string_view> split(std::string_view text, char separator);

// "1 volume", "2 volumes".
std::string count_of(uint64_t count, std::string_view noun);

// With "?" for each byte that could steer a terminal.
std::string printable(std::string text);

// The number that the text starts with, or zero. For what the kernel has written.
uint64_t to_number(std::string_view text, int base = 10);

// The number that follows the first `label` and any spaces, as in /proc/meminfo.
std::optional<uint64_t> number_after(std::string_view text, std::string_view label);

// Nothing unless all of the text is a number that fits. For what a person has written.
template <typename Number>
std::optional<Number> parse_number(std::string_view text) {
  Number number{};
  const auto [rest, problem] = std::from_chars(text.begin(), text.end(), number);
  return problem == std::errc() && rest == text.end() ? std::optional(number) : std::nullopt;
}

}  // namespace spillway
