#include "agent/settings_reader.h"

#include <toml++/toml.h>

#include <array>
#include <map>

#include "base/size.h"

namespace spillway {

// Keeps toml++ out of the header.
struct SettingsReader::Table {
  const toml::table& entries;
};

Status SettingsReader::read(const Path& file, std::string_view text, const Body& body) {
  try {
    const toml::table root = toml::parse(text);
    return SettingsReader(file, Table{root}).run(body);
  } catch (const toml::parse_error& error) {
    return failure("{}:{}: {}", file.string(), error.source().begin.line, error.description());
  }
}

std::vector<std::string> SettingsReader::differences(std::string_view text,
                                                     std::string_view other_text) {
  // Tables can be compared, but values of unknown kinds cannot, so each key gets a table.
  std::map<std::string, std::array<toml::table, 2>> entries;
  for (size_t side = 0; const std::string_view file : {text, other_text}) {
    for (const toml::table root = toml::parse(file); const auto& [key, value] : root) {
      entries[std::string(key.str())].at(side).insert(key, value);
    }
    ++side;
  }
  std::vector<std::string> keys;
  for (const auto& [key, sides] : entries) {
    if (sides[0] != sides[1]) {
      keys.push_back(key);
    }
  }
  return keys;
}

Status SettingsReader::run(const Body& body) {
  body(*this);
  for (const auto& [key, value] : table_.entries) {
    if (!known_.contains(key.str())) {
      status_ = {};  // A misspelt key explains a missing one.
      fail(value.source().begin.line, fmt::format("unknown setting '{}'", key.str()));
      break;
    }
  }
  return status_;
}

void SettingsReader::fail(uint32_t line, std::string_view problem) {
  if (status_) {
    status_ = failure("{}:{}: {}", file_.string(), line, problem);
  }
}

void SettingsReader::require(std::initializer_list<const char*> keys) {
  for (const char* key : keys) {
    if (!has(key)) {
      fail(table_.entries.source().begin.line, fmt::format("'{}' is missing", key));
    }
  }
}

bool SettingsReader::has(const char* key) const {
  return table_.entries.contains(key);
}

void SettingsReader::reject(const char* key, std::string_view problem) {
  known_.emplace(key);
  const toml::node* culprit = has(key) ? table_.entries.get(key) : &table_.entries;
  fail(culprit->source().begin.line, fmt::format("{}: {}", key, problem));
}

void SettingsReader::parsed(const char* key, const std::function<Status(std::string_view)>& parse) {
  known_.emplace(key);
  if (!has(key)) {
    return;
  }
  const auto value = table_.entries[key].value_exact<std::string>();
  if (!value || value->empty()) {
    reject(key, "expected a string, in quotes and not empty");
  } else if (const Status outcome = parse(*value); !outcome) {
    reject(key, outcome.error().message);
  }
}

void SettingsReader::text(const char* key, std::string& target) {
  parsed(key, [&](std::string_view value) {
    target = value;
    return Status();
  });
}

void SettingsReader::path(const char* key, Path& target) {
  parsed(key, [&](std::string_view value) {
    target = (std::filesystem::absolute(file_).parent_path() / value).lexically_normal();
    return Status();
  });
}

void SettingsReader::size(const char* key, uint64_t& target) {
  known_.emplace(key);
  if (const auto bytes = table_.entries[key].value_exact<int64_t>(); bytes >= 0) {
    target = *bytes;
  } else if (table_.entries[key].is_string()) {
    parsed(key, [&](std::string_view value) -> Status {
      TRY_ASSIGN(target, parse_size(value));
      return {};
    });
  } else if (has(key)) {
    reject(key, "expected a size, such as 4096 or \"16G\"");
  }
}

void SettingsReader::number(const char* key, uint32_t& target, uint32_t least, uint32_t most) {
  known_.emplace(key);
  const auto value = table_.entries[key].value_exact<int64_t>();
  if (value && *value >= least && *value <= most) {
    target = *value;
  } else if (has(key)) {
    reject(key, fmt::format("expected a whole number from {} to {}", least, most));
  }
}

void SettingsReader::flag(const char* key, bool& target) {
  known_.emplace(key);
  if (const auto value = table_.entries[key].value_exact<bool>()) {
    target = *value;
  } else if (has(key)) {
    reject(key, "expected true or false");
  }
}

void SettingsReader::seconds(const char* key, Duration& target) {
  constexpr uint32_t kYear = 365 * 24 * 3600;
  uint32_t count = 0;
  number(key, count, 1, kYear);
  if (count != 0) {
    target = std::chrono::seconds(count);
  }
}

void SettingsReader::each_table(const char* key, const Body& body) {
  known_.emplace(key);
  if (!has(key)) {
    return;
  }
  const toml::array* array = table_.entries[key].as_array();
  if (array == nullptr || !(array->empty() || array->is_array_of_tables())) {
    return reject(key, "expected a list of tables");
  }
  for (const toml::node& element : *array) {
    if (status_) {
      status_ = SettingsReader(file_, Table{*element.as_table()}).run(body);
    }
  }
}

}  // namespace spillway
