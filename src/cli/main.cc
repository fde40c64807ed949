#include "cli/commands.h"
#include "os/limits.h"

int main(int argc, char** argv) {
  using namespace spillway;
  survive_file_size_limit();
  const char* summary = "Lets programs outgrow their memory limit, into other hosts' memory.";
  return Command::main(argc, argv, summary, [](Command program) {
    add_agent_command(program);
    add_cluster_command(program);
    add_run_command(program);
    add_attach_command(program);
    add_nri_command(program);
    add_device_command(program);
    add_swap_command(program);
    add_status_command(program);
    add_top_command(program);
    add_doctor_command(program);
    add_lend_command(program);
    add_reclaim_command(program);
    add_drain_command(program);
    add_forget_command(program);
    add_reload_command(program);
  });
}
