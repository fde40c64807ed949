#include "cluster/orphans.h"

#include "base/text.h"
#include "container/procfs.h"

namespace spillway {

bool belongs_to_cluster(const Path& file, const Path& directory) {
  std::error_code error;
  const Path host = std::filesystem::weakly_canonical(file.parent_path(), error);
  const Path ours = std::filesystem::weakly_canonical(absolute(directory) / host.filename(), error);
  return file.is_absolute() && host.filename().native().starts_with("host") &&
         (host == ours || std::filesystem::equivalent(host, ours, error));
}

// In another mount namespace the same path can be another cluster's.
std::vector<pid_t> find_orphaned_daemons(const Path& directory) {
  std::vector<pid_t> found;
  for (const pid_t process : all_processes()) {
    // To read the command line of a paged program could wait for its donors.
    if (!read_file(proc_path(process, "comm")).value_or("").starts_with("spillway")) {
      continue;
    }
    const std::string command = read_file(proc_path(process, "cmdline")).value_or("");
    const std::vector<std::string_view> words = split(command, '\0');
    std::error_code gone;
    if (words.size() == 4 && words[1] == "agent" && belongs_to_cluster(words[3], directory) &&
        file_owner_of(process) == ::geteuid() &&
        std::filesystem::equivalent(proc_path(process, "ns/mnt"), "/proc/self/ns/mnt", gone)) {
      found.push_back(process);
    }
  }
  return found;
}

}  // namespace spillway
