#pragma once

#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/clock.h"
#include "os/file.h"

namespace spillway {

// Reads one table of a TOML file into variables. An absent key leaves its variable alone. The first
// problem is kept, with its file, line and key, and so is any key that nobody asked for.
class SettingsReader {
 public:
  using Body = std::function<void(SettingsReader&)>;

  // `text` is the contents of `file`.
  static Status read(const Path& file, std::string_view text, const Body& body);
  // The keys that only one of the two files has, or that have different values, in alphabetical
  // order. Both must have been read without error.
  static std::vector<std::string> differences(std::string_view text, std::string_view other_text);

  void require(std::initializer_list<const char*> keys);
  bool has(const char* key) const;
  // Blames the key's line for a problem that only the caller can see.
  void reject(const char* key, std::string_view problem);

  void parsed(const char* key, const std::function<Status(std::string_view)>& parse);
  void text(const char* key, std::string& target);
  void path(const char* key, Path& target);  // Relative to the file's directory.
  void size(const char* key, uint64_t& target);
  void number(const char* key, uint32_t& target, uint32_t least, uint32_t most);
  void flag(const char* key, bool& target);
  void seconds(const char* key, Duration& target);
  void each_table(const char* key, const Body& body);

 private:
  struct Table;

  SettingsReader(const Path& file, const Table& table) : file_(file), table_(table) {}
  Status run(const Body& body);
  void fail(uint32_t line, std::string_view problem);

  const Path& file_;
  const Table& table_;
  std::set<std::string, std::less<>> known_;
  Status status_;
};

}  // namespace spillway
