import argparse
import subprocess
import sys
import time

from . import __doc__ as summary
from . import agent, host

FOLLOW_INTERVAL_SECONDS = 30


def install():
    """Installs or upgrades the agent and the plugin."""
    agent.install()
    objection = agent.obstacle_to_paging()
    print(f"the node lends, but pages no pod: {objection}" if objection else "the node is ready")


def follow():
    """Prints the agent's log, and keeps its peers and its secret current."""
    subprocess.Popen(host.command("journalctl", "--follow", "--unit=spillway*", "--output=cat"))
    reload_owed = True  # An earlier pod may have died between writing and reloading.
    while True:
        try:
            if agent.is_installed():
                reload_owed |= agent.write_peers_and_secret()
                if reload_owed:
                    host.run(agent.PROGRAM, "reload")
                    reload_owed = False
        except host.Failure as failure:
            print(failure)
        time.sleep(FOLLOW_INTERVAL_SECONDS)


def uninstall():
    """Undoes `install`. It fails unless the pages in swap can come home."""
    agent.uninstall()
    print("Spillway has been removed from the node")


def main():
    parser = argparse.ArgumentParser(prog="spillway-node", description=summary)
    commands = parser.add_subparsers(required=True)
    for action in (install, follow, uninstall):
        commands.add_parser(action.__name__, help=action.__doc__).set_defaults(action=action)
    try:
        parser.parse_args().action()
    except host.Failure as failure:
        sys.exit(f"spillway-node: {failure}")


main()
