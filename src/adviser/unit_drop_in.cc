#include "adviser/unit_drop_in.h"

#include <sys/stat.h>

#include <map>

#include "adviser/record.h"
#include "container/cgroups/hierarchy.h"

namespace spillway::adviser {
namespace {

constexpr const char* kRuntimeUnits = "/run/systemd/system";
constexpr const char* kDropIn = "zz-spillway.conf";  // The last by name wins.
constexpr std::string_view kDropInHeading = "# While Spillway pages ";

// Empty unless the cgroup is that of a system unit.
std::string_view section_for(const Path& cgroup) {
  static const std::map<Path, std::string_view> kSections{
      {".service", "Service"}, {".scope", "Scope"}, {".slice", "Slice"}};
  const Path above = cgroup.parent_path().lexically_relative(root_of_cgroups("memory"));
  const bool is_in_slices = std::ranges::all_of(
      above, [](const Path& part) { return part == "." || part.extension() == ".slice"; });
  const auto section = kSections.find(cgroup.extension());
  return is_in_slices && section != kSections.end() ? section->second : "";
}

Path drop_in_folder(const Path& cgroup) {
  return Path(kRuntimeUnits) / (unit_name_of(cgroup) + ".d");
}

}  // namespace

bool is_system_unit(const Path& cgroup) {
  return !section_for(cgroup).empty();
}

std::string unit_name_of(const Path& cgroup) {
  const std::string name = cgroup.filename();
  return name.substr(name.starts_with('_') ? 1 : 0);
}

Status add_drop_in(const Cgroup& cgroup) {
  const std::string_view section = section_for(cgroup.path());
  if (cgroup.version() != 2 || section.empty() || ::access(kRuntimeUnits, F_OK) != 0) {
    return {};
  }
  const Path folder = drop_in_folder(cgroup.path());
  std::error_code shows_below;
  std::filesystem::create_directory(folder, shows_below);
  return replace_file(folder / kDropIn,
                      fmt::format("{}{}\n[{}]\nMemorySwapMax=infinity\n", kDropInHeading,
                                  cgroup.path().string(), section));
}

Status add_drop_ins(const Path& agent_socket) {
  for (const Record& record : find_records(agent_socket)) {
    if (const Result<Cgroup> cgroup = Cgroup::open(record.cgroup)) {
      TRY(add_drop_in(*cgroup));
    }
  }
  return {};
}

void remove_drop_in(const Path& cgroup, uint64_t ended) {
  struct stat status {};
  const bool is_paged =
      has_record(cgroup) && ::stat(cgroup.c_str(), &status) == 0 && status.st_ino != ended;
  const Path folder = drop_in_folder(cgroup);
  if (!section_for(cgroup).empty() && !is_paged && ::unlink((folder / kDropIn).c_str()) == 0) {
    ::rmdir(folder.c_str());
  }
}

void remove_stale_drop_ins() {
  for (const Path& folder : list_folder(kRuntimeUnits).value_or({})) {
    const std::string text = read_file(folder / kDropIn).value_or("");
    if (text.starts_with(kDropInHeading)) {
      remove_drop_in(text.substr(0, text.find('\n')).substr(kDropInHeading.size()));
    }
  }
}

}  // namespace spillway::adviser
