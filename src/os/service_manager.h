#pragma once

namespace spillway {

// Tells systemd that the service is up, if it has asked to be told. See sd_notify(3).
void notify_ready();

// See sd_booted(3).
bool was_booted_by_systemd();

}  // namespace spillway
