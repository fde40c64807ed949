#pragma once

#include <vector>

#include "swap/settings.h"

// The one folder in which a machine's swap keeps all that outlives its server. It is a ramfs, so
// nothing in it is ever swapped, and a reboot clears it. docs/swap.md lists its files.
namespace spillway::swap::folder {

inline const Path kRoot = "/run/spillway-swap";
inline const Path kSettings = kRoot / "settings";
// A link to the program from which the next server or standby is started.
inline const Path kProgram = kRoot / "spillway-swap";
inline const Path kServerPid = kRoot / "server.pid";
inline const Path kStandbyPid = kRoot / "standby.pid";
inline const Path kRenewalPid = kRoot / "renewal.pid";
// Locked by a renewal for as long as it has all areas off.
inline const Path kEmptyingPid = kRoot / "emptying.pid";
inline const Path kRenewalSigns = kRoot / "renewal-signs";
// The agent's note of which containers ran when no ended one had left many pages.
inline const Path kSettled = kRoot / "settled";
// Locked by a command for as long as it is turning the swap off.
inline const Path kOffPid = kRoot / "off.pid";
// Likewise, while it wants the reads to fail whose pages are out of reach.
inline const Path kForcePid = kRoot / "force.pid";
// Has a shared flock for as long as the kernel may be turning an area on.
inline const Path kComingOn = kRoot / "coming-on.lock";
// Says which process has a DescriptorKeeper, and which descriptors that has.
inline const Path kKept = kRoot / "kept";
// Exists if sweeps cannot read the kernel's tables.
inline const Path kUnswept = kRoot / "unswept";
// Exists while some page is lost or out of reach.
inline const Path kUnreadable = kRoot / "unreadable";
// Exists while some page is out of reach.
inline const Path kUnreachable = kRoot / "unreachable";
// Holds the id of the last server to have got as far as serving every area.
inline const Path kServing = kRoot / "serving";
// Holds the reason why the last server did not.
inline const Path kFailure = kRoot / "failure";
// Exists from when every area is on until somebody begins to turn them off.
// Lists their devices, one on each line.
inline const Path kOn = kRoot / "on";
// Exists once the pages are no longer wanted. Only then does a server obey SIGTERM.
inline const Path kClosed = kRoot / "closed";
// The ledger of the kernel's settings that have been changed: see os/kernel_settings.h.
inline const Path kHostSettings = kRoot / "host-settings";

Path device_of(uint32_t area);
Path volume_of(uint32_t area);

// Waits until no other process is turning the swap on or off, and keeps them out while held.
Result<Fd> lock();

// Mounts the ramfs, unless the system has done so.
Status create(const Settings& settings);
// Deletes everything, and undoes any mount of create()'s.
Status remove();

bool has(const Path& file);
// Whether create() has run, and remove() has not.
bool is_created();
Result<Settings> read_settings();
// The devices in kOn, by the areas' numbers.
std::vector<Path> listed_nodes();

// Gives a descriptor that the server and its standby inherit. has_server() is true for as long as
// any process holds it, and so also in the moment between one's death and the other's takeover.
Result<Fd> claim_for_server();
bool has_server();

}  // namespace spillway::swap::folder
