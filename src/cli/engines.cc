#include "cli/engines.h"

#include "adviser/swap_engine.h"
#include "control/client.h"
#include "doctor/container.h"
#include "doctor/host.h"
#include "doctor/swap.h"
#include "pager/pager_engine.h"

namespace spillway {

// An agent forgets a caller that hangs up after the terms.
Result<std::unique_ptr<engine::Engine>> engine_of(const Path& agent_socket) {
  TRY_ASSIGN(const Terms terms, ask_restarting_agent<Terms>(agent_socket, BorrowRequest{}));
  return terms.engine == EngineKind::kSwap ? adviser::make_engine() : pager::make_engine();
}

doctor::EngineChecks checks_of(EngineKind engine) {
  if (engine == EngineKind::kUserfaultfd) {
    return pager::doctor_checks();
  }
  return {.kernel = doctor::check_kernel_for_swap,
          .privileges = doctor::check_privileges_for_swap,
          .cgroups = doctor::check_cgroups,
          .container = doctor::check_container_for_swap};
}

std::unique_ptr<engine::Cleanup> start_engine_cleanup(Clock& clock, const Path& agent_socket) {
  return pager::start_cleanup(clock, agent_socket);
}

}  // namespace spillway
